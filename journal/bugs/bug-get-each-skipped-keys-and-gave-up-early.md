# `get_each` skipped a key at each Ctrl-C, and gave up before its `wait`

**Found by** a model tester.

**How it showed.** After five interrupts the iterator ended without five of its keys. With `timeout=2` and `wait=20`, it failed every key during a restart of 5 s.

**Cause.** Signals were held only in a step that counted a read, though no step can be repeated. Its inner calls were made without the wait.

**Fix.** Every step holds signals, and the inner calls have what is left of the wait.

**Tests.** `python/get_each_skips_a_key_after_ctrl_c` and `python/get_each_gives_up_before_its_wait`.

**Cost.** On the main thread, each step sets and restores the signal handlers.
