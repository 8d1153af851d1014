# What the rebuild gained on a cluster, and cost on one node

## The problem

[Stations](stations.md#removed), and the store's [sweeps, pockets and prefetching](sweeps.md#removed), were removed because they did not serve 60 nodes, and the client's I/O was
[rebuilt](shared-connections.md). Apart from what those removals cost, no figure was to fall by over 10%. Several did.

Runs were in turn on idle 32-core EPYC VMs. The pages that these figures replace are `docs/performance.md` and `docs/scale.md` at `dfb6289`. They have the runs on
one node beside Valkey and Mooncake Store, the 60 s searches, and the 21 minutes of faults at peak load, none of which was repeated here.

## The cluster

Thousands of objects relayed a second: closed loop, 60 nodes, two copies, TCP, independent keys.

| `a63d8f8` | `dfb6289`, without stations | `d148ba4` | memcached | Valkey |
|---|---|---|---|---|
| 64, 76, 76 | 64, 66, 63 | 95, 102, 106 | 145, 150, 155 | 91, 96, 99 |

CPU for each object went from 460 µs at `dfb6289` to 278.

### Sustained rates

Three searches each at `d148ba4`, with trials of 1.5 s and a confirming run of 5 s, gave nothing usable. The host kept back 330 to 1,250 core-seconds in each turn of 90 s, against
under 50 in the closed-loop turns above. With independent keys memcached held 1,304 and 2,491 a second, and one search was cut short. Leasehold held 1,439 once, and nothing twice.
With groups, memcached passed trials at 7,222 and 22,857, and Leasehold at 3,218. Leasehold's turns used twice the CPU and lost about twice as much to the host.

Six searches at `ebcb54c`, on a quieter VM and with a confirming run of 3 s, all found a rate. With independent keys Leasehold held 31,400 and 23,260 a second, and memcached 89,440 and 88,840.
With groups of 64, in one search each, they held 138,700 and 113,800. At those rates an independent key cost Leasehold 602 to 639 µs of CPU and 8 to 10 context switches, against 278 µs and 2.3 in
the closed loop. It cost memcached about 170 µs and 1.7. The host kept back 88 and 55 core-seconds in Leasehold's searches with independent keys (73 and 56 s long), and 1 to 8 in the other four.
We do not know whether Leasehold's wake-ups caused those waits, or how much of its gap they explain.

I suspected the agent, whose hops add wake-ups, and searched three more times without it at `a5bf5ba`. That settled nothing. The first search passed trials up to 60,620 a second, narrowly missed both
confirming runs (11.7 ms at that rate, 10.4 ms at 56,377), and ran out of time. The second found 3,340 while the host kept back 205 core-seconds. The third found 31,160, having been sent low by one stall.
memcached held 91,320 in between, with 3 core-seconds kept back. So the agent may cost sustained rate on one machine, and the next step is to time it on and off at fixed rates, where one stall cannot steer a search.

## One node

Runs lasted 1 to 3 s. On the first VM the host took 11 to 304 core-seconds from a turn, so its tails are noisy. The last three columns are from a second, quieter VM.

| | `dfb6289` | `e6cd483` | `dfb6289`, no stations | `c67367f` | memcached |
|---|---|---|---|---|---|
| `relay`, shared memory, k/s | 521, 785, 804 | 256, 419, 450 | 606, 660, 640 | 378, 430, 451 | |
| The node's CPU for each operation, µs | 5.2 | 12.6 | 7.2 | 12.2 | |
| `relay`, TCP, k/s | 463, 483, 367 | 307, 138, 343 | 373, 469, 426 | 290, 331, 330 | 285, 326, 308 |
| `hot`, shared memory, k/s | 898, 1,114, 694 | 1,284, 576, 1,457 | | | |
| `hot`, TCP, k/s | 547, 496, 470 | 262, 233, 145 | 491, 580, 550 | 307, 299, 291 | 315, 349, 355 |
| `hot`, three nodes, TCP, k/s | 87, 160, 201 | 195, 143, 129 | | | |
| Its CPU for each operation, node and client, µs | 103, 68, 59 | 89, 120, 120 | | | |
| 4 KiB get, shared memory, p50 µs | 4.7, 4.0, 3.9 | 5.8, 4.6, 4.4 | | | |
| 4 KiB get, TCP, p50 µs | 26, 24, 24 | 25, 22, 20 | | 25, 24, 21 | 74, 74, 84 |
| 1 MiB reads, shared memory, GB/s | 37, 23, 46 | 31, 36, 49 | | | |
| 16 MiB reads, shared memory | 23, 28, 41 | 28, 31, 37 | | | |
| 1 MiB reads, TCP | 9.7, 14.9, 9.4 | 8.5, 6.1, 9.0 | | | |
| 16 MiB reads, TCP | 12.8, 7.8, 12.9 | 11.5, 13.1, 13.4 | | | |
| One key's grants and releases, shared memory, M/s | 21, 22, 18 | 17, 14, 16 | | | |
| The same by TCP | 13, 13, 13 | 11, 12, 8.2 | | | |
| Cold keys', shared memory | 9.2, 9.3, 6.0 | 5.5, 6.3, 5.5 | | | |
| `squeeze`, TCP, p50 µs | 297, 200, 187 | 299, 317, 350 | | | |
| The same beside 200,000 puts/s, p50 µs | 22,413, 48, 49 | 573, 5,538, 532 | | | |
| The same, p99 ms | 55, 1.6, 2.1 | 3.5, 19, 5.1 | | | |
| Bytes for each of 10,000 idle clients | 3,293, 3,346, 3,358 | 2,883, 3,198, 2,800 | | | |
| Python 4 KiB get, TCP, k/s | | | 60, 52, 43 | 45, 42, 41 | 9 to 12 |
| The same by shared memory | | | 235, 279, 267 | 165, 191, 153 | |
| `leasehold --version`, ms | 19, 12, 11 | 20, 21, 20 | | | |

The Python runs were of 0.1 s, used a build between the two new commits, and had stations on. At its rates `dfb6289` lost up to 2,745 reads in a run on 16 GiB. The new builds lost none.

## Why

- **`relay`.** Without stations `dfb6289` loses 18% by shared memory and 8% by TCP, across the two VMs. The rest, a third and a quarter, goes with 5 µs more of the node's CPU for each operation.
  That is about what [the store's removals](sweeps.md#removed) cost alone. In a profile the largest item after copying was `Shard::find`, which no longer prefetches. Nothing was brought back.
- **`relay` on an overloaded machine** gave 65,000 against 222,000, at under twice the CPU for each object. So the time goes in waiting. Our reading is that a station ran on its client's core, where a woken thread now queues for one.
- **`squeeze` beside `relay`.** We think that a release had a station to itself, and now waits behind a batch on a shared thread. That was not run without stations.
- **The start.** The command now links gRPC, and loads 67 libraries in place of 32.
- **Grants, and gets by shared memory**, were not traced.
- **`hot` by TCP is a real regression**, and no removal explains it. Its 12 clients, 12 control threads and 12 fetch threads all poll on 32 cores, so the [new rule](shared-connections.md#polling) finds the machine crowded and the node stops polling.

| `hot` by TCP, one change each | Thousands of reads a second | Node CPU for each operation, µs |
|---|---|--:|
| As it is | 307, 299, 291 | 15 |
| Polling never pauses | 533, 472, 402 | 30 |
| `--threads 12 --fetch-threads 4` | 508, 509, 402 | 22 |
| Fetch threads never poll (a third VM) | 297, 284, 206 | 16 |
| A pause lasts at most 8 ms, not 250 (the same) | 359, 339, 254 | 14 |
| `--fetch-threads 8`, where 16 gave 260, 289, 278 (a fourth VM) | 257, 310, 305 | 15 |
| `--fetch-threads 5` (the same) | 270, 398, 380 | 18 |

None was kept. The pause is worth 12% to 18% on 60 nodes. I expected a shorter pause, or fetch threads that never poll, to cure it, and they did not.
Five fetch threads won back part, and large reads held. But `relay` by TCP fell from 278, 338 and 354 thousand to 282, 274 and 288, and lost 1,266 to 6,504 reads a run where 16 threads lost none.
