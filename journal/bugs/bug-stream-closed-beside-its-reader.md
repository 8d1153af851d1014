# Closing a stream beside its reader crashed

**Found by** a model tester of the clients.

**How it showed.** One thread read a stream, and another left its `with`. The process died of `SIGSEGV`, or raised an `IndexError` from freed memory.

**Cause.** `__exit__` destroyed the native snapshot while a read used it without the GIL. Drafts and writers have the same wrapper.

**Fix.** A call shares ownership of the value until it returns. `Stream.close` also takes the stream's lock.

**Test.** `weights/stream_closed_beside_its_reader_crashes`.

**Cost.** `close` waits for the read that is under way.
