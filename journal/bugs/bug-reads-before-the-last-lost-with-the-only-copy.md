# Reads before the last were lost with the only complete copy

**Found by** a model tester of the core.

**How it showed.** A is down, B serves one read of 200 `reads=2` objects, B's machine is lost, and A returns. All 200 were delivered twice more. On four nodes it also took a clean restart of the stand-in.

**Cause.** B told A's stand-in, which lacked the values and was only a joiner. A joiner kept such word in memory alone, and dropped it when it was set aside as an old copy.

**Fix.** A node keeps the word while it holds part of a partition that may fall back on it, in the chain or not (`early_reads.cc`). A joiner [notes it in its segment](bug-stand-ins-forget-reads-in-a-restart.md) too.

**Tests.** `ReadCounts.TheNextProcessOfAJoinerKnowsOfReadsBeforeTheLast` and `AJoinerThatIsSetAsideKeepsItsWordForTheNextChain`. The tester's script passes in both forms.

**Cost.** While a copy is down, its stand-in spends a tombstone on each read but the last of an older object. So checkpoints come sooner.

**Not covered.** A checkpoint drops notes with the other tombstones, and a read that found too many left to be named has none. The word is then in memory alone.
