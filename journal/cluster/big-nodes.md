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
