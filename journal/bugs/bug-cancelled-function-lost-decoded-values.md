# A cancelled function lost values that it had decoded from borrowed memory

**Found by** a model tester of the clients, in [the fix for functions that read much](bug-cancelled-function-that-read-much.md).

**How it showed.** A function under `aio.call` read 60 `reads=1` values with `allocate=torch.empty` and a `decode=` that copies, kept them all, and was cancelled. 32 were gone.

**Cause.** Memory that its object does not own was followed only by its address. The allocator gave that address to the next read, so the value seemed overwritten.

**Fix.** What `decode` returns is followed as well, and the read is spared while either is in use.

**Test.** `python/cancelled_aio_call_loses_values_decoded_from_tensors`. **Cost.** None.
