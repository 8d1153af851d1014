# Every retry in a group that had been busy failed at once

**Found by** a model tester.

**How it showed.** A group took 150,000 puts a second for 8 s. Long afterwards, each of its puts whose connection was reset ended in "the node cannot tell what the write did".

**Cause.** A client dates a write by the head's clock, which has 61,000 ticks a second. The partition's versions had run ahead of that, and so had the point to which its log reaches back. A retry's fence was a version too,
so after one retry the floors of all writes left the clock.

**Fix.** While its versions are ahead, the head notes the highest floor that it had taken by each version (`replication/floor_history.h`). A write with a higher floor came later, so the log still has it if it happened.
The notes travel with the writes, so the next head can tell too. Fences keep to the clock.

**Not built.** A quicker clock would use up a term's 44 bits within a year.

**Cost.** Eight bytes in each message down the chain, and up to 8 KiB for a partition that has been that busy.

**What is left.** The error is still the answer if the log has passed the write, which takes over 30,000 later writes in its shard, or if every copy that could have seen it has been replaced. No node then knows the outcome.

**Tests.** `replication/hot_groups_retries_fail_at_once`, `BusyPartition.ARetryIsTooOldOnlyIfTheLogMayHaveLostIt` and `BusyPartition.ItsNextHeadCanTellToo`.
