# Overwrites were refused while readers held old versions in a full table

**Found by** a model tester.

**How it showed.** Kept objects filled the table, and readers held overwritten versions of some keys. Overwrites of all the other keys were then `Full`.
In a cluster those versions also took the slots for tombstones and checkpoints, so a remove of an absent key could wait out its `timeout`.

**Cause.** Every overwrite could take the last slot, on the ground that the old value gives one back. A leased value does not, until it is released.

**Fix.** An overwrite of a leased value leaves four slots of each shard, and the room for checkpoints. It evicts for a slot, or waits for a checkpoint, as a new key does.

**Cost.** A shard that is full of kept objects holds 28 leased old versions, in place of 32 or, in a cluster, 1/60 of its slots. Further overwrites of leased keys
are `Full`: the table has `--max-objects` entries. A lease that begins while an overwrite is in flight can still take one of the four.

**Tests.** `Store.ReadersOfOldVersionsLeaveAFullTableRoom...`, and the case `store/overwrite_refused_when_table_is_full`.

**What has no fix.** `store/readers_of_old_versions_stop_overwrites_in_a_full_table` is open. A leased version must keep its slot, since its readers check the stamp that lies there, and the new version needs another. Readers may hold any number of versions of one key,
so no table of a fixed size takes every overwrite. A larger reserve only moves the point, and takes its slots from new keys. The put is refused with nothing lost, and has its slot at the next release.
