# A rollout that was a millisecond old was evicted ahead of 20,000 older objects

**Found by** a model tester of field use. It is probably also why `relay` once lost two young objects after a restart.

**How it showed.** Eight writers on a full node lost 21 to 129 unread rollouts, each time that abandoned ones aged out.

**Cause.** Threads choose a shard and a queue without a lock, and then took whatever was in front. Two chose the same abandoned object,
and the second took the next of that short queue, which had only just been put.

**Fix.** The choice carries the latest time at which its victim may have been queued, and the shard checks that under its lock.

**Test.** `Eviction.AShardGivesNoVictimThatIsYoungerThanTheOneChosen`.

**Cost.** A thread that loses the race surveys the shards again.
