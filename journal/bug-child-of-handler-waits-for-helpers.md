# A child that a signal handler forks in `publish` hangs

**Found by** a model tester.

**How it showed.** 7 of 12 children had not ended after 15 s.

**Cause.** By reading: `run_helpers` waits for threads that only the parent has.

**Open.** Not tried.

**Test.** `python/child_of_signal_handler_hangs_in_parents_helpers` in `tests/bugs`, which is expected to fail.
