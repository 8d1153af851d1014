# A program crashed at exit beside a thread that decoded

**Found by** a model tester.

**How it showed.** SIGSEGV in 42 of 120 exits, on Python 3.10 and 3.11.

**Cause.** An allocation in the C++ decoder ran the collector, and so a finalizer. At exit, Python unwound that daemon thread through the binding without the GIL.

**Fix.** An `atexit` function turns automatic collections off, and waits up to 1 s for one that is under way. To guard the decoder alone would have left every other allocation of the binding, and its destructors would still have run without the GIL.

**Test.** `clients/exit_beside_a_decoding_thread_segfaults`.

**Cost.** In a program with other threads, later `atexit` functions run without automatic collections.
