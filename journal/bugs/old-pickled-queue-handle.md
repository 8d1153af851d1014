# A queue's handle that an earlier release had pickled failed when used

**Found by** a model tester, on real processes.

**How it showed.** It unpickled, and `put` raised `AttributeError`.

**Cause.** The handle had gained fields.

**Fix.** `__setstate__` gives those their defaults.

**Tests.** `queue_handle_pickled_before_the_upgrade_fails_when_used`.

**Cost.** None.
