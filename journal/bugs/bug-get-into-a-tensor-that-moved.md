# `get_into` succeeded, and the tensor had none of the bytes

**Found by** a model tester.

**How it showed.** The tensor was moved to shared memory while the call waited. The read counted.

**Cause.** A pin allowed the move and kept the old bytes, which suits only a put.

**Fix.** While any call is to write to a storage, its move raises `RuntimeError`, as resizing does. A call that finds a move under way is refused. To check after each read would have needed a line in every call that writes.

**Test.** `clients/get_into_misses_a_tensor_that_was_shared`, and `python/tests/test_tensors.py`.

**Cost.** Such a tensor must be shared before the call, or after it.
