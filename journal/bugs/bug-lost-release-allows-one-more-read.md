# A lost release of one of several reads allowed one more

**Found by** earlier models, who had weakened the `reads` promise for it.

**How it showed.** A node crashed before some releases, and the others then restarted in turn. 42 of 120 objects, with `reads=2` or 100, could be read once too often.

**Cause.** The client reported such a read by its name, but names could only prove that no reads were left. Until then they were kept in memory. Reads that found over 64 left had no name.

**Fix.** Every read has a name, and n names that each found at most m reads left prove that at most m - n are. That bound is stored with the object, beside the count, and later
grants start from it. A copy that rejoins is also sent the names and shares that the other has.

**Tests.** `ReadCounts.AReadThatIsKnownOnlyByItsNameIsStoredAndCountsOnce`, `AStoredReadWhoseReleaseWasLostCountsTowardsTheLast` and
`reads/lost_release_of_one_of_several_reads`. The simulator required an object to go after its reads only if k was 1, and now does for any k.

**Cost.** 16 bits of an object's terms, taken from the precision of `hold_until`. A name takes 9 bytes, not 6, and word of a much-read object carries up to 128.

**Not built.** Names could raise the count itself. But the release may only be late, and its node would then add it again and free the object early. Every
way to fence that node off failed under some second fault. So nothing is ever added to the bound.

**What remains.** A lost release is still uncounted if its lease overlapped over 64 other reads, or overlapped any and every copy restarted before it was reported.
Nothing else could tell it from one of those.
