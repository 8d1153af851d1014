# The new path, timed

**With independent keys, the new path sustains 1.34 times the rate of 0.3.0, and 0.80 of memcached's.** It beats memcached only with groups and with large rollouts.
[The model](roofline-of-the-relay.md) sustained 1.26 times memcached's rate on the real store, so the product falls well short of it.

Every run had an otherwise idle virtual machine of 32 Zen 3 cores (AMD EPYC, family 25), with two copies and clients on loopback. There are 60 nodes, or 6 for rollouts.
Within a table, builds and stores took turns, and every run is given, in order. Each comparison had a fresh machine, so small differences between them mean little.
Rates are thousands of objects a second. CPU time and messages are for one object, over clients and servers.

## Against 0.3.0 and memcached

0.3.0 is "Mark six bugs that stay open, and list them". The new path is "Let the last copy answer only where a new copy could be made".
It has fixed pairs and bulk acknowledgements, and sends every release at once. Later commits were not timed.

```sh
scripts/install-packages bench/peers/packages.txt && make cli
# In 0.3.0:
bench/peers/compare.sh sustained --gib 30 --only leasehold --groups 1 --duration 5s
bench/peers/compare.sh cluster --gib 30 --only leasehold --groups 1 64
# In the new path:
bench/peers/compare.sh sustained --gib 30 --only leasehold,memcached --groups 1 --duration 5s
bench/peers/compare.sh cluster rollouts --gib 30 --only leasehold,memcached --groups 1 64 --variants thin reads
```

"Sustained" is the highest rate that a search held for 5 s with a put p99 of 10 ms. A longer run may hold less. The other rows are closed loops.
0.3.0 uses its host agent in the closed loop, and not in the search. Ratios are of medians.

| Rate | 0.3.0 | New path | memcached | New over 0.3.0 | New over memcached |
|---|---|---|---|--:|--:|
| Sustained, independent keys | 59.0, 55.7, 64.3 | 79.3, 79.1, 81.3 | 102.4, 91.0, 98.9 | 1.34 | 0.80 |
| Independent keys | 87.7, 88.7, 95.2 | 117.1, 116.7, 120.7 | 144.0, 146.6, 153.7 | 1.32 | 0.80 |
| Groups of 64 | 198.4, 198.6, 207.8 | 208.6, 207.5, 212.9 | 183.4, 181.6, 179.7 | 1.05; the ranges overlap | 1.15 |
| About one key in a read call | | 86.1, 91.7, 100.2 | 121.9, 118.0, 128.9 | | 0.75 |
| `reads=` | | 88.1, 89.7, 93.6 | | | |
| Rollouts of about 4 MiB, in GB/s | | 8.07, 8.39, 8.03 | 5.01, 5.19, 5.05 | | 1.60 |

| CPU µs (median messages) | 0.3.0 | New path | memcached |
|---|---|---|---|
| Sustained, independent keys | 424, 433, 392 (7.7) | 306, 303, 292 (5.8) | 183, 184, 178 (5.3) |
| Of that, the clients' | 137, 140, 127 | 112, 111, 108 | 83, 81, 79 |
| Independent keys | 328, 327, 304 (4.3) | 247, 247, 243 (5.0) | 190, 188, 187 (5.1) |
| Groups of 64 | 129, 129, 123 (2.2) | 123, 124, 121 (2.2) | 135, 136, 138 (2.4) |
| About one key in a read call | | 336, 317, 301 (6.2) | 227, 235, 227 (5.9) |
| `reads=` | | 309, 295, 293 (5.9) | |
| Rollouts, in ms | | 17.8, 17.3, 17.5 (349) | 28.2, 26.7, 27.2 (311) |

No Leasehold line counted an object as wrong, failed or lost. memcached's rollouts counted 4, 5 and 6, and its other lines none.

At the sustained rates, put p99 was 9.9, 9.7 and 9.9 ms for 0.3.0; 9.0, 8.5 and 8.8 for the new path; and 9.7, 8.3 and 8.4 for memcached.
Most of the gap in CPU is on the servers' side: about 190 µs against 100.

## Against the baseline

`a63d8f8` took turns with "Format hand_over.cc", which acknowledges each put at once. These are closed loops. The new path had nothing wrong, failed or lost. That was not recorded for `a63d8f8`.

```sh
bench/peers/compare.sh cluster --gib 30 --only leasehold,memcached --groups 1 --variants reads --older "BASELINE=--fetch-threads 1"
```

| Rate (CPU µs) | `a63d8f8` | New path | memcached |
|---|---|---|---|
| Independent keys | 69.2, 66.0, 66.8 (418, 421, 421) | 119.1, 109.9, 112.3 (244, 252, 250) | 148.0, 138.5, 143.2 (184, 186, 185) |
| `reads=` | 56.6, 53.4, 55.4 (521, 532, 528) | 90.5, 85.5, 90.8 (296, 302, 299) | |

## Bulk acknowledgements, with fixed pairs

They weaken a promise of availability, and [had shown no gain in CPU without pairs](the-last-copy-answers.md). The hope was that a pair's one busy link would change that.
"Bulk" is the commit "Describe racks, deltas, streams and the new path in the changelog and the guarantees". "Prompt" is the same, except that `start()` in
`src/replication/chain.cc` leaves `op.unhurried` false. In both, the last copy answers the client.

```sh
bench/peers/compare.sh rates cluster --gib 30 --only leasehold --groups 1
```

| Load | Figure | Prompt | Bulk |
|---|---|---|---|
| Closed loop | Rate | 127.2, 124.9, 123.0, 123.2 | 118.2, 123.9, 123.3, 120.8 |
| | CPU µs (messages) | 229, 223, 233, 232 (4.37) | 240, 227, 226, 235 (4.21) |
| 40,000/s | Put p99, ms | 4.9, 5.0, 5.0, 5.0 | 5.2, 5.3, 5.3, 5.3 |
| | Read p99, ms | 2.5, 2.6, 2.5, 2.7 | 2.8, 2.7, 2.5, 2.5 |
| | CPU µs (messages) | 309, 303, 304, 314 (5.73) | 320, 315, 299, 299 (5.43) |
| 80,000/s | Put p99, ms | 7.7, 9.4, 8.0, 8.4 | 9.0, 9.0, 8.5, 8.3 |
| | Read p99, ms | 6.4, 9.2, 6.2, 6.7 | 8.8, 6.1, 6.0, 7.2 |
| | CPU µs (messages) | 280, 277, 269, 273 (5.18) | 279, 262, 262, 267 (4.89) |
| 120,000/s | Put p99, ms | 14.9, 14.2, 15.1, 15.9 | 14.5, 16.4, 14.8, 17.2 |
| | Read p99, ms | 205, 277, 438, 654 | 114, 235, 480, 805 |
| | CPU µs (messages) | 226, 222, 226, 228 (3.98) | 220, 219, 221, 230 (3.78) |

Nothing was wrong, failed or lost. Bulk acknowledgements save 4% to 6% of the messages, and at most 4% of the CPU, with ranges that overlap.
They gain no rate and no latency, so they do not pay for the weaker promise. At 120,000 a second the 12 readers fall behind either way.

Both builds still let a release ride on a later message, which "Send every release at once again" ended. That is the likely reason why the closed loop takes 4.2 messages here
and 5.0 in the first comparison, at a median rate of 122 against 117. That change was not timed alone.

## Earlier runs

Before the new path, at "Keep a stand-in that is down until its head has outlived it, and list two races". [The roofline's entry](roofline-of-the-relay.md) has the command, and explains the low runs.

| | Sustained rate |
|---|---|
| Leasehold | None held, 48, 45 |
| memcached | 41, 80, 88 |
| The model | 81, 115, 50 |
| The indexed model | 150, 148, 182 |

[After the losses were ended](cost-of-ending-the-losses.md), the closed loop gave 83 to 95, and 55 to 63 with `reads=`, at 7 and 10 messages.

At "Keep the benchmark's other programs out of its library", the last copy answered and values came with their grants, but nodes were not yet in pairs.
These are the parts `cluster`, `rollouts` and `rates`.

| | Leasehold | memcached |
|---|---|---|
| Independent keys (CPU µs; the clients') | 105, 107, 104 (280; 101) | 148, 145, 146 (187; 87) |
| Groups | 199, 203, 202 | 182, 173, 173 |
| About one key in a read call | 80, 86, 86 | 121, 124, 124 |
| `reads=` (messages) | 69, 72, 75 (8.7) | |
| Rollouts, CPU ms (GB/s) | 16.7, 17.1, 17.3 (8.2) | 29.0, 29.2, 28.0 (4.8) |
| Put p99 at 40,000/s, ms | 8.8, 5.5, 5.7 | 6.3, 5.8, 5.3 |
| At 80,000/s (CPU µs) | 16.2, 10.6, 10.3 (315) | 8.6, 7.5, 7.6 (185) |
| At 120,000/s | 22, 20, 18 | 15, 16, 15 |
| Read p99 at 80,000/s, ms | 14 to 100 | 4 to 6 |
| Readers' lag at 120,000/s, ms | 1,600 | 15 |

Four trial builds, also without pairs. The first turn was noisy.

| | Put p99 at 40,000/s, ms | At 85,000/s | CPU µs at 85,000/s |
|---|---|---|---|
| Bulk acknowledgements, and large values passed on as they arrive | 9.0, 6.1, 5.8 | 17.6, 12.1, 11.6 | 302, 308, 308 |
| Bulk acknowledgements alone | 8.1, 6.2, 5.9 | 17.6, 12.0, 11.9 | 302, 304, 305 |
| Prompt acknowledgements | 7.7, 5.7, 5.5 | 14.3, 12.3, 13.2 | 302, 313, 308 |
| The heap on huge pages | 6.0, 5.5, 5.5 | 12.9, 11.7, 13.2 | 302, 309, 304 |

## What should not get worse, and failover

0.3.0 took turns with "List the stall that ends an order to found", on 32 Zen 3 cores. The first turn was noisy. **One node's `relay` by shared memory is probably 7% to 10% slower**,
and reads beside a killed or paused node wait longer. A repeat settled nothing, since its host kept back a third of the CPU time: 173, 113, 172 and 175 against 185, 124 and 179.

| | 0.3.0 | New path |
|---|---|---|
| One node's `relay` by shared memory, thousands a second | 359, 459, 477 | 455, 429, 429 |
| Large rollouts with 6 writers and 8 readers, GB/s | 5.36, 6.31, 6.05 | 6.34, 6.00, 5.97 |
| A get of 4 KiB by shared memory, median µs | 5.4, 6.9, 4.8 | 6.6, 4.7, 5.0 |
| By TCP | 27, 28, 21 | 23, 22, 21 |
| `squeeze` by shared memory, p99 µs | 289, 319, 244 | 305, 218, 200; the second had 0.03% over 5 ms |
| By TCP | 532, 602, 485 | 438, 522, 520 |
| Beside 200,000 puts a second, ms, in under 200 rounds | 16.7, 10.6, 10.4 | 1.6, 2.1, 1.1 |
| 60 nodes at 80% of each build's peak: slowest single put after a kill, ms | 796, 861, 827 | 51, 95, 75 |
| A machine that goes silent | 1,684, 1,711, 1,712 | 826, 789, 875 |
| A clean restart | 115, 101, 46 | 38, 33, 46 |
| A paused process | 1,621, 1,720, 1,661 | 1,692, 1,652, 1,605 |
| Worst read p99 after a kill, s | 0.34, 0.26, 0.31 | 0.62, 0.69, 0.13 |
| Beside a paused process | 1.02, 1.32, 1.28 | 1.81, 1.69, 1.68 |

The faults came from `bench.faults` under a wrapper that was not kept. It added the silent machine and the clean restart.

On 60 simulated hosts with links of 200 Mbit/s, 128 MiB of weights with 2% changed reached the slowest reader in 0.24 to 0.29 s by deltas, and in 6.44 to 6.91 s whole.
That is two runs, both of the new build. Each ninth step's new base held the trainer for 5.9 s.

## With jobs, saves and TLS

This is "Describe jobs, saves, parts, TLS and repair in the changelog and the guarantees", in turn with 0.3.0 and memcached, by the manual's commands. The host kept back 289, 318 and 479 core-seconds of about 5,500, so every rate is lower than above.
Nothing in this table was wrong, failed or lost, but for 1, 1 and 4 of memcached's rollouts.

| Rate | 0.3.0 | Now | memcached |
|---|---|---|---|
| Independent keys | 86.7, 76.4, 69.4 | 100.2, 95.1, 97.5 | 131.8, 118.6, 116.7 |
| Groups of 64 | | 186.7, 163.5, 192.7 | 174.1, 170.5, 137.6 |
| Thin reads | 62.1, 53.0, 55.9 | 63.3, 67.8, 73.2 | 113.1, 106.2, 92.0 |
| `reads=` | 76.5, 61.2, 65.4 | 64.8, 77.3, 59.3 | |
| Sustained for 5 s | | 60.6, 24.0, 62.7 | 67.4, 76.0, 84.6 |
| The same by `get` | | 78.4, 67.0, 52.5 | |
| Rollouts, GB/s | | 7.63, 8.17, 6.53 | 5.33, 5.33, 4.71 |

**The ratio to memcached has not moved from 0.80, and thin reads fell from 0.75 to 0.64.** Whether that fall is the code's or the host's was not settled.
An object takes 5.3 messages, up from 5.0, which is what tails that head four partitions should cost. No rate was confirmed for 60 s.

One node's `relay --memory 8GiB --duration 2s` gave 414, 413 and 379 by shared memory, and 242, 293 and 296 by TCP. That node is too small for such rates, and the runs counted
14,232, 150,250 and 10 objects as wrong, failed or lost, and 20, 0 and 0. Only the sum was kept. Three later runs by shared memory had none wrong or failed, and lost 555, 0 and 0. With 24 GiB they lost none.

A repeat took turns with "Time the new path against the baseline, and list three fixes", but its host kept back a third of the CPU time or more, and it settles nothing.
Independent keys gave 58, 76 and 65 against that commit's 50, 83 and 81. Thin reads gave 51, 48 and 51 against 68 and 47, and `reads=` 55, 60 and 46 against 64 and 43.
