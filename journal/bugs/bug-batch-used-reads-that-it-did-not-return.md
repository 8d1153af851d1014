# A batch used a read for each repeat of a key, and used reads before it returned

**Found by** a model tester.

**How it showed.** `get_many(["a", "b", "a"])` freed a value with `reads=2`. A C++ batch that was killed in its wait had used the reads of the keys that had come.

**Cause.** Each lease was counted by itself, as soon as its window had been read.

**Fix.** A call counts once for each key and version, and only when all its keys have settled. The simulator no longer excuses a repeat, and then found one more way: a repeat that came too late for an old version read the new one again.

**Tests.** `reads/batch_that_repeats_a_key_uses_another_readers_read`, `reads/cpp_waiting_batch_uses_reads_before_it_returns` and `test_a_repeat_that_came_too_late_shares_the_read_of_the_newer_value`.

**Cost.** A waiting C++ batch holds its `reads` objects until it returns, and others may take them meanwhile, as in Python.
