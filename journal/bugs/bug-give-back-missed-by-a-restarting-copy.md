# A lease that was given back while the other copy restarted still counted

**Found by** the model testers of the node's core and of the record.

**How it showed.** 99 of 209 unread objects were evicted from every copy.

**Cause.** The absent copy had the grant and missed the take-back. On its return, its higher count won.

**Fix.** See [bug-unread-objects-evicted.md](bug-unread-objects-evicted.md), which also has the cost.

**Test.** `Reads.ALeaseThatIsGivenBackWhileTheOtherCopyRestartsLeavesItsObjectKept`.
