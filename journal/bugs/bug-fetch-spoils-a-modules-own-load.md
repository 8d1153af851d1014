# A fetch spoiled a module's own `load_state_dict`

**Found by** a model tester.

**How it showed.** A sampler's method unmerged its LoRA adapter, loaded, and merged again. Each fetch returned a version, and the weights were wrong. Other modules raised `RuntimeError` with their tensors overwritten.

**Cause.** The fetch filled the module's tensors, and then ran its code on them, with a state that pointed into them.

**Fix.** Below any module that overrides `load_state_dict` or `_load_from_state_dict`, or has a pre-hook from outside PyTorch, the fetch fills copies. The module's code is then its only writer, as in PyTorch's own round trip.
The copies have the published dtypes, since a module that quantizes as it loads was given values that had been cast to integers already. They are tied as the tensors are, also in a nested state, so shapes and ties are checked before anything is written. An error of the load becomes `Unavailable`, with that cause.
Buffers of inference mode are noticed, and `strict=False` also reaches a method that has `**options`.

**Cost.** Such a module takes the memory of its state again during a fetch. If a GPU lacks that, plain tensors are copied to the host, which no test covers. `new.state` has the copies.

**Tests.** `weights/own_load_that_unmerges_first_gets_wrong_weights`, `weights/own_load_that_converts_gets_wrong_weights`, `weights/more_modules_fail_a_fetch_after_it_wrote`, `weights/fetch_passes_on_the_error_of_a_modules_own_load`.

A second model tester found that a method under `functools.wraps` was taken for PyTorch's, and that a tensor in a plain attribute was still filled in place. Both are now copied, as are the children of a module with `set_extra_state` (`weights/own_load_still_finds_its_tensors_overwritten`).
