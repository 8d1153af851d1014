# After an idle weekend, each put evicted the one before

**Found by** a model tester of the node's core.

**How it showed.** After 63 idle hours, 199 of 200 new objects were evicted unread while 1,023 old ones stayed.

**Cause.** A slot holds 32 bits of its time in the queue, and times were compared by a signed difference. What was over 39 hours old looked new.

**Fix.** The process keeps 16 more bits for each slot, and the evictor compares whole times. A restart reads ages from the slots, so among
objects older than 78 hours it keeps only a rough order. They all still go before any new one.

**Test.** `LargeStore.OldObjectsGoFirstAfterAnyIdleTime`. It passed without the fix until its node had turned over, and its new objects were unread.

**Cost.** Two bytes for each slot, outside the segment.

**Ruled out.** Clamping old ages on a timer loses their order between shards, and misses a process that was stopped.
