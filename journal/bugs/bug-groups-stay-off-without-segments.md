# A cluster from 0.1 with no segments never got groups

**Found by** a model tester of the operator's tools. The documented remedy failed too.

**Cause.** Groups came on only when every member was back under its old id, and a node with no segment has a new one at each start.

**Fix.** The editor now asks after it has written members off, and before it admits their successors.

**Test.** `Grouping.BeginsOnceEveryMemberHasComeBackEmpty`. The fix costs nothing.
