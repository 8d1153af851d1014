# A rolling restart of full nodes drops some plain objects

**Found by** a model tester of the core.

**How it showed.** About 2% of the readable objects missed afterwards, with no put under way. A second restart lost none, and neither did nodes that were 90% full.

**Cause.** Copies evict apart, so some objects are on one copy only. A returning node drops each value that the head lacks (`on_check_reply`), since the head cannot
say whether it evicted that key, removed it, or has answered a miss for it.

**Open, and not attempted.** The value could stay if the head has no entry for its key, and has kept every tombstone since the node left. That needs the head to know
that it was in sync throughout, took no checkpoint, holds no mark, and swept nothing. A mistake in any of those brings a removed key back, and under load a checkpoint
ends it anyway.
