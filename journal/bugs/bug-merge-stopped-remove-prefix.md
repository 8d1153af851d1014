# A merge with no room stopped every remove_prefix and every save

**Found by** a model tester. While one group's merge [fitted on no node](bug-merge-had-no-room.md), `remove_prefix` of that group removed nothing, though that is the way out.
`remove_prefix` of any other prefix removed its keys and raised `Unavailable`, and every save failed.

**Cause.** Only a listing asked the holders of a stuck merge for their keys. A removal asked the chain, which waits for the merge.

**Fix.** A removal asks every holder too, and removes each key that any has. No holder is left out, so it needs no range tombstone.

That alone failed: a merge's head cannot tell whether a key was there, so its remove takes effect and ends in `Unavailable`. The client now removes such a key again, which finds the tombstone.
It looks the keys up first, to count them.

**Test.** `cluster/merge_without_room_stops_every_remove_prefix`. The simulator's `--merges` reaches this path. Its record of a removal that failed claims nothing from these surveys.

**Cost.** A lookup and up to two removes for each key of that partition. A key whose lookup has no answer in a quarter of the timeout is counted as removed, though it may have been absent.

**Still open.** A save is `Unavailable` while any partition is being merged, as `docs/save.md` says (`cluster/merge_without_room_stops_every_save`). No fix was built. A snapshot is cut on heads, and a prefix of
any size has keys in every partition, whose newest values may be on the layer. To pass over a partition in which no holder has the prefix would help only small saves. A fix needs a snapshot that spans the head and the layer.

A model tester found two more removals that were `Unavailable` with every node up. One was of a few keys, on 4 or 5 nodes. Its [chain was short](bug-merge-had-no-room.md#a-merge-that-fits-on-no-node), which is fixed.

In the other, the group's small keys fill the table (`cluster/merge_that_fills_a_table_cannot_be_removed`). A key that is only on the layer needs a slot for its tombstone, and the head's removed keys keep theirs until the merge ends.

**Tried.** With a full chain, a second `remove_prefix` removed two lots of 4,700 keys, in 4 of 4 runs. With lots of 6,000 or 7,000 it still fails, so the case now has 7,000.
On ten nodes, nine were then filled, with that fix or without it.
A fix needs a removal that takes no slot for each key. A range tombstone would do, but its covered values must not reach the head between the client's last survey and its arrival, and it would cover a load's own mark. That was not built.
