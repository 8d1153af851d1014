# A merge with no room stopped every remove_prefix and every save

**Found by** a model tester. While one group's merge [fitted on no node](bug-merge-had-no-room.md), `remove_prefix` of that group removed nothing, though that is the way out.
`remove_prefix` of any other prefix removed its keys and raised `Unavailable`, and every save failed.

**Cause.** Only a listing asked the holders of a stuck merge for their keys. A removal asked the chain, which waits for the merge.

**Fix.** A removal asks every holder too, and removes each key that any has. No holder is left out, so it needs no range tombstone.

That alone failed: a merge's head cannot tell whether a key was there, so its remove takes effect and ends in `Unavailable`. The client now removes such a key again, which finds the tombstone.
It looks the keys up first, to count them.

**Test.** `cluster/merge_without_room_stops_every_remove_prefix`. The simulator's `--merges` reaches this path. Its record of a removal that failed claims nothing from these surveys.

**Cost.** A lookup and up to two removes for each key of that partition. A key whose lookup has no answer in a quarter of the timeout is counted as removed, though it may have been absent.

## Saves

A save of any prefix was `Unavailable` for as long as one such merge lasted, since a snapshot is cut on heads, and that head has only part of its partition.

**Fix.** In its reply to the hold, a restorer says if the last layer has no key of the prefix, nor a load's mark over it. A layer takes no write within a term, so the head can cut the partition in that term if it has none either.
A listing would not do for this. It hides receipts, without which a save would keep the standby of an item that is done.

**Tests.** `cluster/merge_without_room_stops_every_save`, and two tests of `SnapshotSteps`.

**Cost.** Two more fields on the wire. While a save that does have keys there retries, each try holds the prefix's writes until the head has refused.

**Still open.** A prefix with tens of thousands of keys and no group has some in every partition, so its save still waits (`cluster/merge_without_room_stops_a_save_that_shares_its_partition`), and so does every load.
That needs a snapshot that spans the head and the layer, with the layer's tombstones and pages applied by the client. It was not built.

## Other removals

A model tester found two more removals that were `Unavailable` with every node up. One was of a few keys, on 4 or 5 nodes. Its [chain was short](bug-merge-had-no-room.md#a-merge-that-fits-on-no-node), which is fixed.

In the other, the group's small keys fill the table (`cluster/merge_that_fills_a_table_cannot_be_removed`). A key that is only on the layer needs a slot for its tombstone, and the head's removed keys keep theirs until the merge ends.

**Tried.** With a full chain, a second `remove_prefix` removed two lots of 4,700 keys, in 4 of 4 runs. With lots of 6,000 or 7,000 it still fails, so the case now has 7,000.
On ten nodes, nine were then filled, with that fix or without it.
A fix needs a removal that takes no slot for each key. A range tombstone would do, but its covered values must not reach the head between the client's last survey and its arrival, and it would cover a load's own mark. That was not built.
