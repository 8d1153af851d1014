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

A model tester found two removals that are still `Unavailable` with every node up. Neither cause was traced, and no fix was tried, for lack of time.

- The group's small keys fill the table (`cluster/merge_that_fills_a_table_cannot_be_removed`). By the code, a key that is only on the layer needs a slot for its tombstone, and the tombstones of removed keys keep theirs until the merge ends.
- A few keys are removed, on 4 or 5 nodes, some seconds after the merge has stopped (`cluster/part_of_a_merge_without_room_cannot_be_removed`). Probably the chain is short, with no room for a second copy, so the remove cannot be confirmed.
