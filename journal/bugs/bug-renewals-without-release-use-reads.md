# The renewals of a reader that never releases used up reads

**Found by** a model tester of the node's core.

**How it showed.** One open view made 20 of 20 `reads=3` objects evictable.

**Cause.** Only the release of the old token took a renewal off the count.

**Fix.** See [bug-unread-objects-evicted.md](bug-unread-objects-evicted.md), which also has the cost.

**Test.** `Claims.AReaderThatNeverReleasesUsesOneReadHoweverOftenItRenews`.
