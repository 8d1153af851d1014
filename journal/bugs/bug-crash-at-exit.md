# A process crashed at a normal exit, beside a daemon thread

**Found by** a model tester of the clients.

**How it showed.** 51 of 60 programs exited with SIGSEGV if a daemon thread was in `tensors.get_many`,
a `decode=` function or a generator of items.

**Cause.** Before 3.14, Python ends such a thread with `pthread_exit` wherever it asks for the GIL. The
binding parked the thread only where it asked for the GIL itself. In Python code that it had called,
the unwinding ran its destructors without the GIL.

**Fix.** Each call into Python goes through `call_back` or `may_run_python`, which park the thread.

**Test.** `test_a_process_exits_cleanly_while_a_daemon_thread_is_called_back`.

**Cost.** None.
