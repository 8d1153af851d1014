# After one crash, repair took every slot, and all new keys were refused

**Found by** a model tester of the core.

**How it showed.** Small kept objects had 72% of three nodes' slots, and one node was killed. Every put of a new key was then `Full`, with a quarter of memory in use.

**Cause.** Repair stops at 90% kept so that puts go on, but it counted only bytes.

**Fix.** It also stops at 90% of a shard's slots or record heap, unless the node is taking its own share back.

**Test.** `Repairs.AFillLeavesSlotsForNewKeys`.

**Cost.** As with bytes, partitions that do not fit stay short of a copy until there is room.
