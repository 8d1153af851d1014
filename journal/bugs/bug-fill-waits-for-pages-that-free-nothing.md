# A fill waits without end for pages that free nothing

**Open.** `simulate --hosts --seed 2758` at `6a975f43` and `93871f05`: "a key could not be removed". A model traced it. The system is wrong. There is no case on real nodes.

**How it shows.** Three nodes with tiny tables and keys of 1 KB. Two are wiped while the third is down. Five of eight partitions then stay under repair for the ten minutes that the run lasts,
and removes of ten keys are refused as `Busy`. A node logs "serving, but not ready". No loss is counted.

**Cause.** A joiner's shard has no room for a fill's key, so `wait_for_slot` answers `Busy` while a checkpoint is expected. The head sends the same page of two partitions five times a second.
It drops none of the joiner's seven tombstones, but `take_page` resets `overdue_at` for any page. So the joiner goes on expecting room, and never says that it is full.
Why those pages are repeated and drop nothing was not traced. The reset dates from `e0229512` and the wait from `690c2e3b`. The seed was not bisected.

**Tried.** Resetting `overdue_at` only if the page lowered the partition's count of tombstones. The seed is then the same up to the stall, is whole 6 s later, and passes.

**Why that is not in.** A long checkpoint whose pages free nothing for 3 s would count as overdue, and writes that now wait for it might be refused. It has no unit test, and ran on no other seed.
