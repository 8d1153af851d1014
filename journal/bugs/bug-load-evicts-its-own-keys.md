# A load evicted its own keys

**Found by** a model tester.

**How it showed.** Beside another job's plain objects, a load succeeded with 296 of its 600 keys gone.

**Cause.** It counted those objects as room, but the evictor takes them last.

**Fix.** A node says how much of its evictable memory is sheltered so. Where a load has evictable keys, that is no room.

**Tests.** The case `load_evicts_its_own_keys_beside_a_job`.

**Cost.** Such a load is now `Full`.
