# A blocking get froze its event loop behind an awaited one

**Found by** a model tester, after [tasks became readers](bug-coroutines-pass-each-other.md).

**How it showed.** One task awaited a get of a `reads=1` object, and another made a blocking get of it. The loop stood still for the `timeout`.

**Cause.** The awaited read counts only when its task runs again, which the blocking call prevented while it waited for that count.

**Fix.** Each thread knows which readers await a call on it. If their unfinished gets hold all the reads that are left, a blocking lookup fails at once, and says why.

**Cost.** That call is `Unavailable`, where 22cea203 gave the value to both. A miss would be wrong, since the other task may yet be cancelled.
It still waits for a lease that another task has been handed, which any thread may release, and for another client's get.

**Test.** `python/blocking_get_freezes_a_loop_behind_an_awaited_get`.

A [later fix](bug-call-waits-for-a-reader-that-it-holds-up.md) has the awaited call give the object back. Only a function under `aio.call` still makes the blocking call fail.
