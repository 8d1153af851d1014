# Why named keys fell

**Named keys are slower than in `3f245ef8` because [every node heads](../cluster/every-node-heads.md). No later change has a cost that these runs can show. With one head for each pair, today's code has the release's CPU time and median wait again.** That change is not in the product.

A model made the runs: `relay` with named keys by TCP, on 60 nodes and 32 AMD EPYC cores, with 30 GiB. Nothing was wrong, failed or lost.

## The problem

Named keys [sustained 15% less](where-the-time-goes.md#later-with-deposits-and-the-larger-ring) than in the release. Their ratio to memcached had also gone from 0.78 to 0.64 since `52432dbb`, on different VMs, so a later change was suspected too.

## What each change costs

Each row had three new clusters, in rotating order on one VM. Each cluster ran one closed loop (16 writers, 32 readers) and two runs at 70,000 a second (64 writers, 12 readers), for 3 s each. The last three columns give the median and range of those six runs.
The VM grew about a tenth faster from the first turn to the last. Its host kept back 2% to 5% of the CPU time in the release's first turn, and in the second turn with no low-water mark.

| | Closed loop, thousands a second | Its messages for an object | Put p50, ms | Put p99, ms | CPU µs |
|---|---|--:|---|---|---|
| `3f245ef8` | 86, 96, 100 | 5.5 | 4.5 (4.0 to 5.2) | 11.5 (9.6 to 13.3) | 360 (350 to 365) |
| `28c84b8d`, just before every node headed | 90, 97, 97 | 5.5 | 4.4 (4.1 to 4.9) | 11.8 (10.3 to 16.4) | 359 (355 to 370) |
| `52432dbb` | 83, 87, 88 | 6.4 | 5.4 (5.1 to 6.3) | 14.0 (12.3 to 15.9) | 374 (372 to 378) |
| `b89445e7`: single and shared partitions | 81, 82, 88 | 6.4 | 6.0 (5.1 to 6.3) | 15.4 (12.1 to 15.7) | 375 (372 to 377) |
| `39fc4405`: sponsors, 4 MiB rings, the low-water mark, deposits | 84, 83, 89 | 6.4 | 5.8 (4.9 to 6.1) | 15.1 (11.7 to 16.9) | 371 (368 to 374) |
| The same with no low-water mark | 86, 82, 92 | 6.4 | 6.0 (4.8 to 6.7) | 13.8 (11.2 to 18.0) | 373 (366 to 376) |
| `39fc4405`, where one node of a pair heads a sixteenth | 88, 89, 92 | 5.9 | 4.8 (4.3 to 5.0) | 13.0 (9.9 to 15.3) | 363 (359 to 367) |
| **It heads nothing, and both answer reads** | 89, 89, 93 | 5.7 | 4.5 (4.3 to 4.9) | 12.7 (10.6 to 16.1) | 361 (357 to 366) |
| It heads nothing, and only heads answer reads | 88, 87, 93 | 5.7 | 4.2 (3.9 to 4.6) | 11.5 (10.1 to 14.4) | 349 (344 to 352) |

A batch of 64 meets about 39 heads in place of 27, and each sends to its partner. That costs the writers 4 µs of kernel time for an object and the nodes 10, and puts a millisecond on a batch.
The rows from `52432dbb` to the low-water mark overlap in every column, though a cost of a few percent could hide among them.
With one head, the closed loop was still 7% under the release's in the two turns that the host left alone. Its cause was not found.
