# A get straight before `os._exit` did not count on Python 3.14

**Found by** a model tester.

**How it showed.** With a keyword argument, 10 of 10 `reads=1` values were delivered again.

**Cause.** The read counted in a pending call. From 3.14 the instruction `CALL_KW` runs none, until it has been specialised, and `os._exit` has no hook.

**Fix.** It runs no signal handler either, so nothing can drop the value. `CallSite::is_seamless` looks at the instruction, and the read
then counts at once. This is done for 3.14 and 3.15 only, since later versions may differ.

**Tests.** `test_a_read_counts_though_its_process_ends_at_once`, and `python/py314_get_then_os_exit_never_counts`.

**Not chosen.** Wrapping `os._exit` misses names that were imported earlier. A `CALL` event of `sys.monitoring` would slow the caller's code.
