# A get straight before `os._exit` does not count on Python 3.14

**Found by** a model tester.

**How it showed.** With a keyword argument, 10 of 10 `reads=1` values were delivered again.

**Cause.** The interpreter runs nothing between the two calls, and `os._exit` has no hook.

**Open.** No fix has been found. The object is kept, not lost.

**Test.** `python/py314_get_then_os_exit_never_counts` in `tests/bugs`, which is expected to fail.
