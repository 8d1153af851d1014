# What the rebuild gained on a cluster, and cost on one node

## The problem

[Stations](stations.md#removed), and the store's [sweeps, pockets and prefetching](../store/sweeps.md#removed), were removed because they did not serve 60 nodes, and the client's I/O was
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

These are the two builds in turn on one VM, in runs of 1 to 5 s. The second had the changes below, on the main line of half an hour before `fd175aa`. The host kept back 89 core-seconds
in `dfb6289`'s first turn, and at most 9 in any other. The last column is from earlier VMs, at `e6cd483` or `c67367f`.

| | `dfb6289` | Now | Change in the median | Before these changes |
|---|---|---|--:|---|
| `hot`, TCP, k/s | 507, 510, 515 | 553, 544, 576 | +8% | 307, 299, 291 |
| Its CPU for each read, node and client, µs | 21, 20, 20 | 44, 43, 45 | | 47, 45 |
| `hot`, shared memory, k/s | 1,238, 1,262, 1,065 | 1,480, 1,439, 1,556 | +20% | 1,284, 576, 1,457 |
| `hot`, three nodes, TCP, k/s | 110, 197, 178 | 184, 155, 166 | -7% | 195, 143, 129 |
| Its CPU for each read, µs | 105, 61, 67 | 90, 99, 96 | **+43%** | 89, 120, 120 |
| `relay`, shared memory, k/s | 915, 915, 970 | 514, 512, 528 | **-44%** | 378, 430, 451 |
| `relay`, TCP, k/s | 537, 559, 583 | 339, 352, 362 | **-37%** | 290, 331, 330 |
| 4 KiB get, shared memory, p50 µs | 4.1, 3.6, 3.9 | 5.1, 5.1, 4.7 | **+28%** | 5.8, 4.6, 4.4 |
| The same from 200 clients, k/s | 2,000, 1,722, 1,625 | 1,057, 1,063, 964 | **-39%** | 932 |
| 4 KiB get, TCP, p50 µs | 22, 24, 22 | 21, 23, 21 | -5% | 25, 24, 21 |
| 1 MiB reads, TCP, GB/s | 11.7, 9.1, 11.9 | 13.9, 12.8, 14.6 | +19% | 8.5, 6.1, 9.0 |
| 16 MiB reads, TCP | 10.6, 12.8, 11.3 | 11.1, 12.0, 12.4 | +6% | 11.5, 13.1, 13.4 |
| 1 MiB reads, shared memory | 41, 41, 41 | 41, 39, 42 | 0% | 31, 36, 49 |
| 16 MiB reads, shared memory | 21, 23, 19 | 22, 24, 22 | +7% | 28, 31, 37 |
| One key's grants and releases, shared memory, M/s | 20, 23, 22 | 19, 19, 19 | **-11%** | 17, 14, 16 |
| The same by TCP | 13.5, 14.8, 13.3 | 11.7, 11.5, 10.6 | **-15%** | 11, 12, 8.2 |
| Cold keys', shared memory | 9.2, 9.5, 10.6 | 7.7, 8.1, 7.8 | **-18%** | 5.5, 6.3, 5.5 |
| The same by TCP | 7.9, 8.7, 7.5 | 6.1, 6.6, 6.4 | **-19%** | |
| `squeeze`, TCP, p50 µs | 220, 183, 197 | 248, 233, 218 | **+18%** | 299, 317, 350 |
| The same, p99 | 582, 512, 696 | 514, 463, 569 | -12% | 980 |
| The same beside 200,000 puts/s, p50 µs | 50, 47, 49 | 399, 375, 354 | **7.7x** | 573, 5,538, 532 |
| The same, p99 ms | 1.4, 1.2, 2.3 | 4.3, 4.0, 3.4 | **2.8x** | 3.5, 19, 5.1 |
| Python 4 KiB get, shared memory, k/s | 295, 281, 260 | 234, 251, 234 | **-17%** | 243, 268 |
| The same by TCP | 50, 63, 58 | 47, 58, 61 | 0% | 48, 48 |
| `leasehold --version`, ms | 14.6, 9.7, 11.0 | 11.6, 10.2, 9.9 | -7% | 20, 21, 20 |

`dfb6289` had its stations here. Without them, on another VM, it relayed 640,000 by shared memory and 426,000 by TCP. At its rates it lost 63,000 to 164,000 reads in a run by shared memory, and the new build none.
Python's earlier figures, of 165,000 and 42,000, came from runs of 0.1 s. These lasted 0.7 s.
On an overloaded machine, `relay` once gave 65,000 against `dfb6289`'s 222,000. That was not repeated.

The trials below are in `f06ba58`, and ran on two more VMs. Each figure is one run, so small differences mean nothing.

## Polling

The [last rule](shared-connections.md#polling) paused polling once eight offers of the core had been taken for 15 µs. It was wrong in both directions.

- **In `hot`** each node thread has one client, and waits about 250 µs between its requests. The kernel often queues a woken thread on its waker's core, so an offer is taken by the very thread
  that is awaited. We infer that the rule read this as crowding: the machine was under half busy while the node slept.
- **On 60 nodes** something nearly always comes within 300 µs, so every node's polls "succeeded", and went on. The put p99 was 35 ms or more at 30,000 puts a second.

| Rule | `hot` by TCP, k/s | 60 nodes: put p99, ms |
|---|---|---|
| As it was | 260, 305 | |
| Never poll | 264, 262 | 11.4 at 30,000/s; 9.6 at 50,000/s; 15 and 19 in the closed loop |
| Poll 50 µs, with no offer | 262, 266 | |
| Never pause | 502, 174 | |
| Pause only if `/proc/loadavg` has more runnable threads than cores | 279, 503 | 6.4 at 30,000/s; 34 in the closed loop |
| Poll 40 µs, and longer only while that file shows a spare core | 438, 422, 359 | 14.5 at 50,000/s; 37 in the closed loop |
| The same, only up to 80% of the cores | 370, 344, 160 | |
| **Poll long only among eight peers or fewer** (`fd175aa`) | 553, 544, 576 | 10.6 and 12.8 at 50,000/s; 15.1 in the closed loop |
| Never poll, in turn with that | | 15.3 and 13.3; 13.8 |

I expected the kernel's count of runnable threads to settle it, and one run on 60 nodes agreed. But pollers then fill every spare core, and a burst finds none free. The count also includes the pollers, so no margin can be left.
What tells the two cases apart is the thread's own position. With few peers, its sleep holds them up. With many, they have other work meanwhile, which needs the core.

The pause now answers only to absences of 500 µs or more, and keeps them to a sixteenth of the time. In the closed loop 60 nodes relayed 100,000 a second, against 106,000 with no polling, in one run each.
Beside 64 busy loops, four clients made 53,000 gets a second by shared memory, against 64,000 at `dfb6289`. By TCP they made 40,000 against 67,000, with a p99 of 3.2 ms against 0.1.
A sixteenth was too much to lose: each of three threads gave away a time slice every 64 ms, which is one get in a hundred. The share is now 1/128. These are eight clients beside 32 busy loops on 16 cores:

| | Thousands of gets a second | p99, ms |
|---|---|---|
| `dfb6289` | 52, 59, 38, 55 | 0.24, 0.22, 3.8, 0.21 |
| A sixteenth | 41, 33, 62, 45 | 3.7, 4.1, 0.11, 3.1 |
| 1/128 | 60, 58 | 0.17, 0.14 |

**The threads stay as they were.** Four fetch threads also cured `hot` (508, 509, 402), since fewer threads then poll. But five cost `relay` by TCP 17%, and lost 1,266 to 6,504 reads a run.
Under the last rule, fetch threads that never poll gave 297, 284 and 206, and a pause of at most 8 ms gave 359, 339 and 254.

**Three nodes miss their goal**, of half of `dfb6289`'s CPU for each read, or about 32 µs. With no polling at all a read costs 74. There is then about one context switch for each read, and the two largest items in the
profile are the kernel's wake-up and switch. Stations avoided those, by running on the client's core.

## `squeeze` beside `relay`

We had thought that a release waits behind a batch on a shared thread. But a thread for each connection gained nothing. The machine is 65% busy, and `perf sched` showed a woken thread waiting for a core for
19 to 44 µs at the median and 0.6 to 0.8 ms at p99. The path has three such waits. So the goal of 1 ms needs a path with no wake-up, and **is missed**.

| | p50, µs | p99, ms |
|---|--:|--:|
| `dfb6289` | 46 | 1.6 |
| The same, with no stations | 289 | 1.8 |
| The last rule of polling | 528 | 3.6 |
| Never poll | 561 | 2.9 |
| The same, and control threads have slices of 100 µs | 500 | 2.8 |
| Never pause | 422 | 3.3 |
| Poll 1 ms, which made the machine 93% busy | 782 | 7.4 |
| 64 control threads, with polling by the load | 401 | 5.3 |
| One holder, the same | 328 | 2.3 |

Stations explain most of the median. They do not explain the tail, but a run has only 76 to 386 rounds, except with one holder.

## The store

A profile of `relay` is flat. `Shard::find` leads with about 6% of the node's time, the arena's functions have about 15% together, and the rest is a cache miss or two in each of thirty functions.
Every trial here reads nothing without its lock, but for an index's address.

| | `relay`, shared memory: k/s | The node's CPU, µs | Cold keys' grants, M/s |
|---|---|---|---|
| As it was | 457, 432, 501, 419 | 12.1, 12.5, 11.4, 12.8 | 5.9, 6.2 |
| Prefetch a shard's own lines, once it is locked | | | 6.5, 7.4 |
| And the partition, index entry and token's slot | 453, 495 | 12.0, 11.4 | |
| And list neighbours, and the next victim | 506, 486, 473, 472 | 11.0, 11.6, 12.0, 11.3 | 6.7, 6.1 |
| And the next shard's lines | 470, 499 | 11.3, 11.0 | 6.4, 6.7 |
| And serve a run in the order of shards | 478, 449 | 11.5, 11.8 | 8.5, 8.3 |
| And file new keys in the prefix index 64 at a time | 445, 468 | 11.7, 11.2 | |
| And prefetch the arena's region | 443, 435 | 12.5, 12.8 | |
| **Only the order of shards** (`57cee9f`), on the last VM | 514, 512, 528 | 11.3, 11.6, 11.0 | 7.7, 8.1, 7.8 |

I expected prefetching to win back most of `relay`'s loss. It won about 6%, for some 70 lines. In a profile of 24 nodes it saved 3% of the store's and the chain's time, and the deferred keys took
the prefix index from 2.0% of the machine to 1.6%. Neither was kept. The order of shards was, since it takes 20 lines. The last row also has the new rule of polling.

So `relay` stays where [the removal of sweeps and pockets](../store/sweeps.md#removed) left it. A single get by shared memory has the same profile in both builds, mostly lines passing between cores, and prefetching did not move it.
Its loss, and the rest of that of grants, [have no one cause](#single-gets-and-grants).

## The command's start

The loader took 39% of the samples, and the kernel's mapping of files much of the rest. These are medians of 40, on a busy machine.

| | Shared libraries | ms |
|---|--:|--:|
| `dfb6289` | 32 | 20 |
| With gRPC | 67 | 34 |
| gRPC and Protobuf from their archives | | 29 |
| **Abseil too** (`88843e3`) | 20 | 22 |

The command grows from 6 to 17 MB, and a fix to gRPC now needs a new build. OpenSSL stays shared.

## Stations do not explain what is left

I hoped that the losses by shared memory were the price of removing stations. `dfb6289` with `--no-stations` and `2cd3622` took turns on an idle 32-core VM, for 1 s each.

| | `dfb6289`, no stations | `2cd3622` |
|---|---|---|
| 4 KiB get by shared memory, p50 µs | 4.1, 3.9, 3.7 | 4.5, 4.6, 4.2 |
| The same from 200 clients, k/s | 1,810, 1,666, 1,928 | 1,002, 1,023, 1,048 |
| One key's grants and releases, shared memory, M/s | 23, 22, 27 | 18, 21, 22 |
| The same by TCP | 15, 15, 18 | 10, 12, 13 |
| Cold keys', shared memory | 10.1, 10.2, 12.1 | 6.9, 8.7, 8.4 |
| The same by TCP | 8.9, 8.2, 9.0 | 5.8, 6.8, 6.4 |

They are not. The cold keys may miss the store's prefetching. For 200 clients I would look first at the rule for polling, since [yielding doubled that figure](waiting.md#options) once.

## 200 clients

It was the rule for polling. `dfb6289` is without stations from here on, and each table is from one idle 32-core VM, in runs of 1 s. The second VM's switches, and the store's, are in `eccf16e`.

| Rule | Thousands of gets a second: first VM | Second VM |
|---|---|---|
| `dfb6289` | 1,255, 1,262 | 1,579, 2,205, 1,909 |
| Absences of 500 µs pause polling for 128 times as long | 896, 889 | |
| Only those of 2 ms; or of 2.8 ms | 928, 866; 885, 863 | |
| Short offers earn the pause back | 930, 863 | |
| Never pause | 1,427, 1,453 | |
| `dfb6289`'s weighted mean and its pauses of 20 ms and up, with no polling in them | 1,077, 1,465 | |
| That mean decides, but the pause is still 128 times the absence | | 767, 1,776, 1,195 |
| The same, and an offer at least every 200 µs | | 968, 1,820, 1,057 |
| The same without those offers, but polling for 25 µs in a pause | | 647, 1,327, 1,236 |
| No mean, but polling for 25 µs in a pause | | 684, 1,138, 1,087 |
| **The mean, pauses of 20 ms and up, and 25 µs of polling in them** | | 1,992, 1,464, 1,616 |

I expected the threshold to be the fault, and then the trigger. It is the length of the first pause. Whole slices are lost now and then with no busy loop in sight, probably to a pair that answer
each other within 5 µs and so never offer. One such loss cost 400 ms of sleeping for every reply. The median tells the two states apart: 8 µs while polling, and 200 while asleep.

So a thread with few peers has `dfb6289`'s rule again (`8ae6e1a`). I wanted one rule for all, but the other is what keeps 60 nodes from polling, and I left it as it was. That costs 50 lines.
Beside 64 busy loops, eight clients by TCP made 77, 82 and 101 thousand gets a second, against 65, 90 and 91. Their p99 was over 1 ms in two runs of three, in both builds.

## Single gets and grants

The profiles differ by tens of nanoseconds in a dozen places. The client takes about 15% longer over each lease, in the table of requests in flight, the list of unconfirmed releases and a larger record
for each key. The node waits about 300 ns for a partition's cache line, which `dfb6289` prefetched.

| Change | One get's p50, µs: without; with | Grants, M/s: without; with | Kept |
|---|---|---|---|
| A poller prefetches the ring's next three lines | 5.0, 5.3, 5.2; 4.5, 4.7, 4.8. On another VM, 4.0, 6.0, 4.2, 4.2; 4.0, 3.7, 4.0, 3.8 | | `42a56f4` |
| A lookup reads no clock, is not moved between lists, ends with one lock and not three, and a hit skips the partition's version | | One key: 16.3, 16.3, 16.4; 18.0, 16.8, 17.3. Cold: 6.5, 6.5, 5.6; 6.3, 6.7, 6.8. These also have the other changes | `4542931` |
| No accounts of who holds what | | One key: 18.3, 18.2, 17.4; 18.3, 18.8, 18.4. Cold: level | No |
| Prefetch the partition and its index's head before the lock | Medians of eight: 4.54; 4.35 | One key: 19.5; 20.4. Cold: 7.7; 8.0 | No |
| That, and the shard's lines after the lock | 4.54; 4.74 | 19.5; 20.7 and 7.7; 7.8 | No |
| Prefetch each released token's slot too | | One key: 18.2; 13.7. Cold: 7.0; 7.3 | No |

The accounts looked guilty, with a tenth of the node's work in two atomic additions. Those probably only wait for earlier stores, as the unlock does without them.
The two prefetches of the store also took `relay` from 442, 456 and 475 thousand to 471, 520 and 489. That is under the bar of 10% by which [the others went](../store/sweeps.md#removed).

`relay`'s node spends 12.6 to 13.2 µs on an operation, against 7.1 to 7.6. Of its time outside polling and copying, about a sixth goes to the arena's holes, which pockets spared it, and a sixth to finding keys. The prefix index, which is new,
takes 6%. Not looking at every region before each put gained nothing (475 against 483).

## Where it stands

These are `4542931` and `dfb6289` in turn. The host kept back 37 core-seconds in 208 s. **Most lines still miss the goal of 10%.**

| | `dfb6289`, no stations | `4542931` | Change in the median |
|---|---|---|--:|
| 4 KiB gets from 200 clients, k/s | 1,683, 1,576, 1,448 | 1,640, 1,350, 1,409 | -11% |
| 4 KiB get, p50 µs | 4.4, 4.8, 4.5 | 5.5, 5.4, 5.3 | +20% |
| The same on a quieter VM, with 1 GiB: the median of eight | 4.3 (3.9 to 4.5) | 4.5 (4.1 to 5.0) | +6% |
| 32 KiB get, p50 µs | 7.0, 7.5, 7.2 | 8.6, 7.8, 7.5 | +8% |
| Python 4 KiB get, k/s | 416, 281, 287, 410, 281 | 260, 245, 238, 258, 256 | -11% |
| One key's grants and releases, shared memory, M/s | 21.3, 20.5, 21.8 | 18.5, 18.3, 19.4 | -13% |
| The same by TCP | 12.9, 12.8, 11.3 | 10.4, 10.5, 9.8 | -19% |
| Cold keys', shared memory | 9.5, 8.5, 9.3 | 7.2, 7.3, 7.8 | -21% |
| The same by TCP | 7.3, 7.6, 7.2 | 5.8, 5.4, 5.5 | -24% |
| `relay`, shared memory, k/s | 600, 672, 624 | 419, 446, 377 | -33% |
| `relay`, TCP | 403, 421, 462 | 332, 390, 320 | -21% |
| `hot`, TCP, k/s | 245, 576, 497 | 509, 467, 381 | -6% |

The cluster lost nothing. This is 60 nodes on another VM, in runs of 2 s, before and after the four changes:

| | Before | After |
|---|---|---|
| Closed loop, k/s | 93.8, 93.5, 86.4 | 98.2, 96.4, 85.2 |
| Its CPU for each object, µs | 325, 315, 326 | 310, 308, 321 |
| Put p99 at 45,000 a second with no agent, ms | 8.5, 8.4, 11.1 | 8.1, 16.0, 11.3 |
| `hot` on three nodes by TCP, k/s | 124, 156 | 140, 136 |
