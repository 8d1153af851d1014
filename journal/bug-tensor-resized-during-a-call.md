# Resizing a tensor during a call crashed

**Found by** a model that read the project's own notes on 0.2.0.

**How it showed.** A `get_into` that was waiting wrote to freed memory.

**Cause.** A tensor has no buffer protocol. `Tensor.numpy()` makes its storage unresizable for good, which breaks FSDP.

**Fix.** For the length of a native call, the storage changes places with one that points at the same bytes and cannot be resized
(`python/src/tensor_memory.cc`). A buffer into a storage that was resized before the call is refused.

**Tests.** `test_a_tensor_cannot_be_resized_while_a_call_uses_it`, and `python/tensor_resized_during_a_call`.

**Cost.** About ten calls into PyTorch for each storage of a call. It uses the private `UntypedStorage._swap_data_ptr_`, and was tried only on 2.13.

**What remains.** A PyTorch without that method, and a storage in shared memory, get only the check before the call. A resize while Python
code copies or sums a tensor is as unsafe as during any operation of PyTorch.

**Not chosen.** Pinning for the life of the NumPy array: a traceback keeps that, and FSDP's next resize would raise. Doing it in Python:
Ctrl-C could come between the two swaps, and leave the tensor with freed memory.
