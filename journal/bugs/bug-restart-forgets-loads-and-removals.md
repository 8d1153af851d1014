# A restart forgot loads and unfinished removals

**Found by** model testers.

**How it showed.** After a restart, a save took the fragment of a killed `remove_prefix` for the whole, a loader that had been cut off stored over a later load, and nodes that had been loaded from one folder refused to save to another.

**Cause.** `PrefixLocks` lived only in memory. A loader also counted a renewal that it had merely tried.

**Fix.** A node writes its loads and unfinished removals to its segment before it answers. A loader writes only while half of the nodes have confirmed its lock in the last 5 s, since one that was down during another load would still vouch for it. It has lost the lock if any node says so, or if most do not recall it.

**Rejected.** The node's state has under 6 KiB left, and the notes belong to the membership's thread. Room in the notes' places needs no new format. The log of absences beside it only grows, and may be forgotten, so the two share no code.

**Tests.** `save/killed_removals_fragment_is_saved_after_a_restart`, `save/cut_off_loader_stores_after_a_restart` and `save/restart_forgets_a_load_from_another_folder`.

**Cost.** Four more pages in a segment, and two small writes to it for each `remove_prefix`. The log of absences has 20 MiB in place of 24.

## Reboots forgot them too

**How it showed.** Both nodes rebooted in turn after a killed `remove_prefix`. Repair kept every key of the fragment, and a save then replaced the good one by it.

**Cause.** Only the remover told nodes of its work, so the record did not outlast them as the keys did.

**Fix.** A node reports its unfinished records to each member that has come up since. That takes one on if most report it, by the rule that a save uses. Up to `copies - 1` members with new segments have no say. So the record of a node that only missed the work's end does not spread.

**Rejected.** Believing any one node, since a stale record would then stop every save. A record in etcd, since each removal would need etcd.

**Tests.** `save/killed_removals_fragment_is_saved_after_reboots`, `save/killed_removals_fragment_is_saved_after_all_nodes_are_replaced` and `prefix_locks_test.cc`.

**Cost.** Eleven small messages to a new member for each unfinished record, and none otherwise. If one node of two misses a removal's end and the other then reboots, saves of that prefix are refused until it is removed or loaded again.

## Two more, from a model tester

| How it showed | Cause | Fix | Case in `save/` |
|---|---|---|---|
| Two nodes grew to four, and a save took a fragment for the whole | Nodes that had joined or returned since counted as saying that it was whole | A node notes how many members were up, and half of those are needed | `killed_removals_fragment_is_saved_after_joins`, `killed_removals_fragment_is_saved_after_two_nodes_return` |
| One ordinary put in 2^32, for each earlier load of its prefix, was `LeaseInvalid` | Its random id began like an ended load's | Only loads' ids have the highest bit | `put_is_taken_for_an_ended_loads_write` |
