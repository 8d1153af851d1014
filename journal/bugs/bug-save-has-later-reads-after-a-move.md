# A save had reads from after its instant

**Found by** a model tester, with a fuzzer.

**How it showed.** A node was drained and undrained during a slow save. About 15% of the `reads=3` keys were saved with a read that came later, so after a load each was freed one reader early.

**Cause.** A key that had left the node and come back was noted twice, and the snapshot gave the one in the lower slot.

**Fix.** It gives the one with more reads left, which is the earlier.

**Test.** `SnapshotsTest.OfTwoCopiesOfAKeyItGivesTheOneWithMoreReadsWhateverTheirSlots`. The tester's program must do all within the snapshot's 10 s, so it is not a case.

**Cost.** None.
