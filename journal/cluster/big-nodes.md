# Repair, rejoining and listing on big nodes

Every figure is one run, over loopback, with all nodes, etcd and the clients on three Zen 5 cores of a busy VM. `bench.faults` has events of the same kinds, but these runs put the keys in a few partitions, as on a large cluster.

## Repair from one source

[Pacing repair](pacing-repair.md) has since replaced the rates of this section.

In 0.3, four partners sent a lost node's copies, at 512 MiB a second each. Pairs leave one, so the same rate took four times as long.

Three nodes held 2.7 GB of rollouts in 32 partitions, or 4 GB for the first figure of 2.3. Every value was read back. The p99 is of single puts meanwhile, and was 1 to 2 ms before, or 6 to 18 ms beside 5,000 rollouts a second.

| Rate | Beside | GB/s | Put p99, ms |
|---|---|--:|--:|
| 512 MiB | 1,500 rollouts a second | 0.46 | 8 |
| | 5,000 | 0.47 | 17 |
| More only while each round is answered in time: within half of it on a busy node | Nothing | 2.3 | 9 |
| | 5,000 | 0.52 | 18 |
| **The same, but up to 2 GiB whenever the answers keep up** | Nothing | 1.5 | 26 |
| | 1,500 | 1.5 | 17 |
| | 5,000 | 0.29 | 52 |

The last run is below the least rate, and had the calm p99 of 18 ms, so it was probably short of cores. It was not repeated. Objects of 16 bytes went at 230,000 a second, and at 120,000 or fewer from the busiest sender of 0.3.
**The goals of 4 GB/s and of twice the calm p99 were not reached here,** and nothing was run with cores to spare or on a real link.

| Tried | Outcome |
|---|---|
| "Let repair use an idle link, and yield to clients" fell to 512 MiB at 32 MiB a second of other traffic | A job's nodes always have that. Even copies that the node was sent set it off |
| "Pace repair by the time that it uses, and spread each round", the second rate above | Busy cores delay every answer by more than half a round. It also gave each partition a tenth of a round, where one had had it all. That was not timed alone |
| Keeping up as a whole round in flight, not half | In a model of a 10 Gbit/s link it queued 84 ms of bytes, against under 60 |
| A fixed 2 GiB | Not built. It would queue 160 MiB on a slow link |

## 15 million objects on a node

The nodes had 300 MiB, so their tables lay in small pages. A node of 400 GB has huge pages for about 12 million slots. Of a scan's time, 86% was at two prefetches, which points to page walks.

| Event | With scans that fetch ahead, s | With the changes below, s | Goal, s |
|---|--:|--:|--:|
| Ready after a restart that missed 30 writes | 13 | 12 | 3 |
| The first listing with that node down | 16 | 15, with no error | 0.5 |
| `remove_prefix` of all | Stopped at 120 | 224 | 1 |

Before scans fetched ahead, other runs on four cores took 27 s to rejoin, and 40 s and three `Unavailable` to list.

- A listing now follows a checkpoint in 32 steps. It waited for the whole, and saw no progress within its `timeout`.
- The prefix index took over a quarter of `remove_prefix`'s CPU, only to say that most keys match. Later pages now sample 16 entries first. That share is gone from the profile, but no whole run shows a gain.
  The rest is one thread on each copy, in turn, that frees objects in an order that misses every cache.
- Retries build an index of the write log as they search it, so that puts keep none up. It was not timed.

Not built: a digest for each partition or a log of missed keys, pages of a checkpoint for one prefix, and a `remove_prefix` that nodes carry out. So all three still take time in proportion to the objects.

## Where the time goes, after pacing

One run, at `-O3`, of eight nodes and their clients on four cores of a VM with a load average of 60. One pair held 4 million objects of 16 bytes, beside 1,000 puts a second.
The cores were full, so go by the threads' CPU time, which the crowded caches raise too. Every value was read back.

| Event | Took, s | CPU, s | For each object, µs | For 15 million, extrapolated | Goal |
|---|--:|--:|--:|--:|--:|
| A return that was sent 112 objects | 13.9 | 0.8 to recover, 6.6 more on the node, 5.4 on its partner | 3.2 | 48 s of CPU, on the two nodes | 3 s |
| A repair of 4.25 million copies | 33.7 | 15 on the sender's timer thread | 3.6 | 54 s, on that one thread | 30 s |

**A return** compares both ways, and each comparison scans both copies. So an object is visited four times, and each visit misses the cache for its slot, its seal's copy and its record.
Scans, seals and liveness are over a third of the partner's profile, and nothing else has 5%. At a guessed 30 ns a visit, with every miss overlapped, 15 million objects would still take 1.8 s of CPU.
Recovery alone extrapolates to 3 s of CPU. So tuning the comparison will not reach the goal, and only a design that skips unchanged objects can.

| Not built | What it needs |
|---|---|
| The partner logs the keys that were written meanwhile | A write that was in flight as the node left, or that it alone took, is in no such log. Nor are the two copies' different evictions and counts of reads. Each needs a proof in the simulator |
| A digest for each range of positions, kept up by every write | Work in each put, eviction and counted read. Full nodes evict differently, so most ranges may differ anyway |
| Skip the second comparison where the first found a page equal both ways | It halves the scans at best, and must outlast the term between the two |

**A repair** sends each object as an operation of the chain, with a pin, a pending entry, a frame and a reply. The profile is flat but for the check of seals, at 14%, where four fifths of the time is two cache misses.
The bytes are no limit: 15 million such objects are about 1 GB on the wire. Two sending threads would meet the goal on paper, as would pages that halve the cost. Neither was built. Threads need a budget that they can share, and pages need a new order with live writes.

A wrong lead: at `-O1` the check of seals was a third of a return's profile, and looked like a missing prefetch. GCC drops `prefetch_record` at that level, and keeps it at `-O3`.

## Fetching ahead in runs

A model profiled both again, with 3 million objects of 16 bytes in 128 partitions of one pair, among six nodes. The machine had a load average near 100.

| Profile | Cause | Change |
|---|---|---|
| The check of seals was 21% of a repair's sender, and 84% of that was two loads. `Places::pin` was 6% | A fill is unpinned when its answer comes, thousands of fills later. Its slot, record and note have left the cache by then | Every 32nd answer fetches the next 32 fills' values, and a scanned page fetches its notes |
| 88% of a scan was at two prefetch instructions | They seem to wait for their page walks. A check of a seal lay between each two, so few could overlap | A scan fetches 64 slots, then their records, and then checks them |
| `readable`, which reads one word, was 11% of a return's partner | A comparison scanned 4,096 entries before it visited the first | It visits them 128 at a time |

The three builds ran at once on the same six cores, three times, so that they shared the noise. Each run had two returns and a repair. The figures are CPU for each object, in µs.

| Build | Repair: the sender's timer thread | Repair: seconds | Return: both nodes' comparing threads, median and range |
|---|--:|--:|--:|
| Before | 3.7, 3.8, 4.0 | 23, 20, 28 | 1.67 (1.59 to 1.83) |
| The first two changes, which were not timed apart | 2.6, 2.9, 2.9 | 18, 16, 23 | 1.51 (1.10 to 1.85) |
| All three | 2.6, 2.7, 3.5 | 18, 15, 29 | 1.37 (1.10 to 1.56) |

So a repair costs its sender about a quarter less, and a return's comparisons about a sixth less. The third change does not touch a repair, so the last two rows show the noise. No run had 15 million objects.

**Both goals are still missed.** At 2.8 µs, 15 million objects take the one sending thread 42 s, against 30. Its profile is now flat: seals 8%, settling 8%, the allocator 8%, lookups 6%, and framing 6%.
Three walks of the pending list in each tick take 9%. Receivers spend 4 µs on each object, but they are many.
A return takes 0.6 µs for each object to recover, on several threads, and then the two comparisons in turn. That extrapolates to 9 s and 21 s of CPU, against 3 s in all. Only the designs above can close that gap.

Comparing without the check of seals was rejected. A partition's versions are dense, so one flipped bit could make a stale value match a current one.
