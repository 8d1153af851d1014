# An error's `results` gave values that had not counted

**Found by** a model's review, and shown by a model tester of Python versions.

**How it showed.** 50 of 50 `reads=1` values were delivered twice, if the node was paused as `results`
was used, or if the error had been pickled.

**Cause.** `results` counts by a second get, whose failure or miss was ignored. A pickled error kept
the values, but not the means to count them.

**Fix.** A value whose second get fails gives way to that error, and one that has gone to `None`. I first
kept a value whose key had been put again, until a second tester showed that it may have been consumed. A
pickled error has an `Unavailable` in the place of each value that has yet to count. To count at the
pickling would lose the values of every error whose receiver ignores `results`.

**Test.** The last three tests of `python/tests/test_returning_reads.py`.

**Cost.** A process pool's parent must get those keys again, unless the worker has used `results`.
