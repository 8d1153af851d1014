# A retried write of a load or a removal passed for an earlier one's

**Found by** a model tester.

**How it showed.** On a pair that had done thousands of removals in one group, a connection was reset. About 1% of the retried writes did nothing and were answered as done: a load returned without a kept key, and `remove_prefix` counted a key that stayed.

**Cause.** The n-th write of every lock had the same low 32 bits, and the log of writes keeps the low 52. So two locks differed by only 20 bits there.

**Fix.** A lock's ids start from the low half of its own id, which is random. No format changes.

**Test.** `WritesOfLocks.DifferInTheBitsThatALogKeepsAndNameTheirLock`. The tester's two programs take minutes, so they are not kept as cases.
