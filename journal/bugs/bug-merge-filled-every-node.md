# One merge that fitted on no node filled every node

**Found by** a model tester. Both holders of a group crashed and returned, and its old and new kept keys [fitted on no node](bug-merge-had-no-room.md).
Every few seconds one more node was filled with the group. On 10 nodes, 40% of the other plain keys were evicted within 30 s. Release 22cea203 does the same.

**Cause.** A merge whose head was full moved to any member that had not refused a copy lately. That one filled up, and was set aside with its data, which is kept
until the partition is whole. Then the next was tried. Each time the merge was turned round, one more member was filled with its second copy.

**Fix.** The head of a stuck merge reports the size of its copy, as the restorer did already. A large merge moves to a member with room for both sizes. If there is none, it is tried on
the one with the most room, if that has room for each. A head that fails there is too large for the rest. A large merge is turned back to a holder that has refused only once that says it has room.
No copy is dropped to make room.

Small values fill one shard's table and no memory, and went round the cluster in the same way. So a partition with over half of a full table is reported in slots too. Its share of a receiver's table counts as that share of the receiver's memory.

The first fix took the share of the holder's own table. A model tester found that such a merge then never moved to added nodes with a larger `max_objects` and the same memory. Each node now reports its table's size.

**Tests.** `cluster/merge_without_room_fills_every_node`, `cluster/merge_without_room_fills_every_table`, `cluster/merge_never_moves_to_a_larger_table` and `Reopening.ALargeMergeIsTriedOnlyWhereItMayFit`.

**Cost.** Up to four nodes of equal size still fill: the first head, the head after the turn, and a second copy for each. They evict and refuse other puts until the group is removed or larger nodes come.
Sizes are estimates that err high by an eighth, so a merge that would only just fit on another node stays where it is. A merge with less than half of a shard's table counts as small, and is still tried on each member.
Tables are compared by their slots, so a receiver with as many slots and more room for long keys is passed over.
