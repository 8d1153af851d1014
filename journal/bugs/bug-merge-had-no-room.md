# A merge into a returning node with no room never ended

**Found by** a model tester of the cluster's fixes, for a full object table, and by a model's reading, for full memory. Two nodes had one copy, and
tables full of plain objects. One was stopped cleanly, 20,000 kept keys were put, and it came back. It went from 252,000 objects to 13,500, was never
ready, and 6,458 of 23,000 kept keys stayed `Unavailable`. With memory 80% full of kept objects, and two copies on four nodes, 809 of 2,662 did.

**Cause.** [Merging into the returning holder](bug-restart-moves-everything.md) brought both. Its partitions keep tombstones, and have no checkpoint
until the merge ends. So a victim freed no slot, and each new key evicted 64 more. A merge with no room could only move to a member with no part in the
partition, and a small cluster has none.

**Fix.** A table that wants a slot passes over the values of partitions that are being merged. A merge that has had no room for 3 s, and has no
member to move to, is turned round (`src/control/stand_ins.cc`): its chain becomes the last layer, and the stand-in heads it. A node turns a 32nd of
a share at a time, since each needs room at both ends. Each that ends frees room for the rest. The first case now keeps 428,000 objects where it kept 262,000.

**Tests.** `Planner.AMergeIsTurnedRoundIfItsHeadIsFullAndEveryOtherNodeHasAPartInIt`, `Store.AFullTableTakesItsSlotsFromPartitionsThatAreNotSpared`, and the
cases `merge_into_a_full_table_never_ends` and `returning_holder_has_no_room_for_kept_keys`. The simulator seldom has a merge without room. So it was
also run once, for 3,000 seeds, with a planner that turns merges round at random, about 13 times a seed with `--merges`. None failed.

**Cost.** While a turned merge runs, the partition's newer keys are `Unavailable` too. Values that were passed over count as just used. If no node has
room for the partition, it still waits until kept objects are removed or a node is added.

**Not built.** The head could evict its old values and leave no tombstone. But it may be one of the only two holders of a write, and a later loss
would then bring back an old copy's value.

## A merge that fits on no node

The old and new kept objects of one group took 19 MiB on nodes of 16 MiB, and all 1,200 keys stayed `Unavailable`. No placement ends that merge, since a copy lies on one node.
Nor could the newer puts have been refused, since nobody who was up knew the size of the older ones.

**Fix.** Such a merge now serves its keys one by one (`replication/stuck_merges.h`). The head asks the last layer's holder about a key that a reader wants. If the layer has nothing more for it, the head's own entry is final.
If the layer's value has no room, the head sends the reader there, with its version.

**Tests.** `cluster/merge_that_fits_on_no_node_never_ends` and `cluster/merge_without_room_serves_only_newest_values`.
The simulator was also run once, for 200 seeds of `--merges`, with heads that refuse kept values most of the time, and with every merge serving so. That first showed a crash of a head that took itself for the restorer. After that fix none failed.

**Listings** waited too, since no one node knew the keys. A client now surveys the restorer, which names the other holders, and then those, the chain last, and asks for each key that any has. No other key can come back, so that needs no checkpoint.
It costs a lookup for each key, and waits if one of those does or a holder is down. The test is `cluster/merge_without_room_stops_listings`.
A first version took the holders from the client's map, which lacks the old copies and does not say that there is a merge.

Such a merge also [filled every node](bug-merge-filled-every-node.md), and [stopped `remove_prefix` and saves](bug-merge-stopped-remove-prefix.md).

**A short chain.** Where every node had a part in the partition, as on four or five, nobody could join its chain. So no miss or remove could be confirmed. Old copies were kept out of a chain under restore, since one with no room would have stopped it.
An old copy now joins a merge that has no room. It passes over the restored entries that do not fit, and is filled afterwards. It makes way if the merge moves.
The tests are `cluster/merge_without_room_stops_misses`, `cluster/part_of_a_merge_without_room_cannot_be_removed` and `Reopening.AnOldCopyFillsTheChainOfAMergeWithNoRoomAndMakesWayForNewNodes`.
The simulator was also run once, for 1,200 seeds of `--merges`, with an old copy in every merge that passed over two thirds of the entries. None failed. That copy evicts for what the head has room for.

**Still open.** The merge itself waits for room, and so do queue items and objects with `reads` that are on the layer, since only the head counts. So does everything if two layers are left.
A shard whose records are full of long keys is not helped by removing them, since each leaves a tombstone.
