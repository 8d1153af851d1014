# A merge stays on a small table, though two members have room

**Found by** a model tester. **Open.**

**How it shows.** Three of five nodes had an eighth of the others' `max_objects`. Both small holders of a group crashed and returned. The merge was still stuck after 100 s, in 6 of 16 runs. No key was lost.

**Cause.** One large node stood in, and the other joined the first try at the merge. When that was turned round, the small one of the two stand-ins was revived, since it was last in their chain. Both large nodes were then old copies.
A merge moves only to a member with no part in the partition, since an old copy cannot be checked above a layer. It is turned round only to its layer's holder, which had refused already. The map showed this in 5 of 5 stuck runs.

**No fix was built.** To revive the larger holder would break the rule that keeps writes in flight from coming back. To make one old copy the base of the merge is unsafe, since the last layer's tombstones are not all stored.
All old copies could become layers, as after a loss, with the roomiest first. But the merge would then wait for each that is down, and could fill more nodes than it does today.

**Test.** `cluster/merge_stays_stuck_beside_larger_tables`, marked open.
