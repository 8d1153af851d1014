# Resizing a tensor during a call crashes

**Found by** reading the project's own notes on 0.2.0.

**How it showed.** The call touches freed memory.

**Cause.** Python cannot make a storage unresizable for a while, and doing so for good breaks FSDP.

**Open.** Not built. A design: move the storage's pointer into a keeper with `UntypedStorage._swap_data_ptr_`, and swap it back afterwards.
That is private, and was seen only in PyTorch 2.13.

**Test.** `python/tensor_resized_during_a_call` in `tests/bugs`, which is expected to fail.
