# Resizing a tensor during a call crashed

**Found by** a model that read the project's own notes on 0.2.0.

**How it showed.** A `get_into` that was waiting wrote to freed memory.

**Cause.** A tensor has no buffer protocol. `Tensor.numpy()` makes its storage unresizable for good, which breaks FSDP.

**Fix.** For the length of a native call, the storage's own flag says that it cannot be resized (`python/src/tensor_memory.cc`). PyTorch has no call
that sets the flag back, so its place in the storage is found by trial, once. A move to shared memory frees the bytes whatever the flag says. The call
hears of one through PyTorch's lock for such moves, and then takes the bytes over, or refuses the move where `_swap_data_ptr_` is lacking.
A buffer into a storage that was resized before the call is refused.

**The first fix** swapped the storage with an unresizable one in every call. That left out shared memory and older PyTorch. And a model tester
found that the swap shows a size of 0 for an instant, to PyTorch's operations in other threads, which hold no GIL: once in some 100,000 puts, a thread
that only made views of the tensor raised. The tester's program now makes 175,000 puts without that.

**The second** let PyTorch go on with the move, which then took no lock of its own. A put that began in the middle of it did not know, and crashed
(`python/share_memory_beside_puts_frees_their_bytes`, by another model tester). The stand-in for the lock now makes the move itself, under PyTorch's lock and the pin.

**Tests.** `test_a_tensor_cannot_be_resized_while_a_call_uses_it`, `test_a_put_leaves_its_tensor_the_owner_of_its_memory`,
`test_a_put_outlasts_its_tensors_move_to_shared_memory` and `python/tensor_resized_during_a_call`. The first three were also run once on PyTorch 2.5.

**Cost.** About ten calls into PyTorch for each storage of a call, and three of its private names. If the trial finds no flag, only the check before the call is left.

**What remains.** A resize while Python code copies or sums a tensor is as unsafe as during any operation of PyTorch. A first `numpy()` that is made during
a call does not leave the storage unresizable afterwards.

**Not chosen.** Pinning for the life of the NumPy array: a traceback keeps that, and FSDP's next resize would raise. Doing it in Python: Ctrl-C could leave
the flag unset. Copying every tensor: a model on the CPU would need twice its memory.
