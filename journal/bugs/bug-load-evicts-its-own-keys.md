# A load evicted its own keys

**Found by** a model tester.

**How it showed.** Beside another job's plain objects, a load succeeded with 296 of its 600 keys gone.

**Cause.** It counted those objects as room, but the evictor takes them last.

**Fix.** A node says how much of its evictable memory is sheltered so. Where a load has evictable keys, that is no room.

**Tests.** The case `load_evicts_its_own_keys_beside_a_job`.

**Cost.** Such a load is now `Full`.

## To keep holes large

A model tester loaded a save of 99.5% of a node that was full of other plain keys, and 1% of it was missing. Puts evict extra victims to keep holes large, and the last of those were the load's own.
A load's puts now evict only what they need, so on a full node its values may lie in more pieces. The case is `load_that_nearly_fills_the_node_evicts_its_own_keys`.
