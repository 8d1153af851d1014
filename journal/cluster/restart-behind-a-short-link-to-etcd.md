# A restart of all, behind a short link to etcd

A whole restart takes about ten edits, which each change most of the 4,096 partitions. So every node read over 4 MB from etcd. On a short link those reads timed out and were repeated, and no node became ready.

Partitions differ little, so the log's entries are now compressed with Zstandard, at level 1. These are single runs of `python -m bench.scale --nodes 20 --etcd-mbit N terminate start terminate slow_start`,
on four Zen 5 cores that other work was also using.

| etcd's link, for each node | Before | Compressed |
|---|---|---|
| Loopback | 87 MB from etcd, ready in 2.9 s | 7.3 MB, 4.1 s |
| 1.65 Mbit/s | 423 MB, none ready after 30 s | 8.6 MB, 3.3 s |
| 0.15 Mbit/s | | 13.7 MB, **none ready after 30 s** |

The last link needs 20 s for 7.3 MB, and the run does not show whether it would have ended. Reads still have a fixed time limit, so some link is still too short.

| Other options | Why not |
|---|---|
| Spread the changes between nodes | Not built. It needs a protocol, and each node would still read etcd to show that its map is the newest |
| Back off after each read that times out | Not built. Only a node's first read does. Later ones decide how soon it serves again |

Two costs of a start were cut along with it, and not measured alone. Each node logged a line for every other, and now names eight. It looked every 2 ms whether it was ready, and that pause now grows.

## What is left

With 60 nodes on those cores, a start took 5 s while they were nearly free. While they were starved it had not ended after 20 s, with or without compression.

An idle node of 60, with one control and one fetch thread, had 31 threads, woke 290 times a second, and took 1.7% of a core. etcd took 0.35 cores for their 480 requests a second. None of that is cut yet.

| Threads | Wake-ups a second | Microseconds a second |
|---|--:|--:|
| Membership | 82 | 5,100 |
| Timers | 55 | 3,500 |
| etcd's callers | 27 | 2,500 |
| Control | 43 | 2,100 |
| Peers' callers | 28 | 1,600 |
| All others | 56 | 2,500 |

Three things still grow with the square of the nodes: `Registry::adopt` writes to every new head, a node with no copies pings every member before it is ready, and each node's statistics list every member.
