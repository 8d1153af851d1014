# `into=model` checked only the state dict's copies

**Found** by a model tester. FSDP1 took two values for a tied pair, and a hook rounded weights through fp16.

**Cause.** Ties and dtypes came from the copies.

**Fix.** Copies are widened and tied as the module's own tensors are. `test_a_module_whose_state_dict_is_a_copy_loads_it` had required the rounding,
and now requires the published bits.

**Tests.** `tests/bugs/cases/weights/fetch_into_a_module_checks_only_its_copies.py`.

A model tester then broke the fix with hooks that transpose a tied tensor or reinterpret its bits. Copies are now tied only if they are equal, and a hook
gets the published dtype: `tests/bugs/cases/weights/fetch_into_a_module_breaks_its_own_saved_form.py`.
