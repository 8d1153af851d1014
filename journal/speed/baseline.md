# The baseline

Commit `a63d8f8`, "Baseline: main job end to end", is the first on which `relay` runs from start to
finish. The node and the cluster code arrived together, so it is also the first commit that runs the
main job on a cluster. Nothing had been tuned.

All figures are from an otherwise idle 32-core EPYC VM, which clients and nodes share, with a 30 s TTL.
No read was wrong, failed or lost. They are single runs of 4 s unless a range is given. That is shorter
than the TTL, so leaked leases had not reached their steady level.

## One 32 GiB node

`leasehold bench relay --duration 4s [--transport tcp]`, with 8 writers and 14 readers.

| | Shared memory | TCP |
|---|--:|--:|
| Closed loop, puts/s (two runs) | 261,000 and 285,000 | 162,000 and 162,000 |
| Closed loop with `reads=` | 268,000 | |
| Node CPU for each operation | 10.6 to 11.5 µs | 24.9 to 26.6 µs |
| Client CPU for each operation | 11.7 to 12.7 µs | 22.6 to 23.4 µs |
| Sustained with p99 put wait within 10 ms, 8 writers | 136,000 | 127,000 |
| memcached's best closed loop, 12 GiB, on another VM of the same kind | 258,000 | 253,000 |

So the baseline ties with memcached on the same host, and loses to it by TCP.

The shared-memory rate did not move with 12 node threads (269,000), nor with 12 writers and 20 readers
(271,000). With every call carrying one object it was 229,000. So batching bought almost nothing, and
the limit was something that all threads share.

The sustained figures are low partly because of the harness: see "Too few writers" in
[benchmark-method.md](benchmark-method.md). To compare a later commit's search with this one, give this
one `--writers 32`.

## Three nodes of 10 GiB: the cost of the second copy

`leasehold bench relay --duration 4s --nodes 3 --memory 10GiB --node-threads 4 --copies N`, closed loop.

| | Puts/s | Put p50 | Put p99 | Node CPU for each operation |
|---|--:|--:|--:|--:|
| Shared memory, 1 copy | 290,000 | 1.4 ms | 4.1 ms | 12.4 µs |
| Shared memory, 2 copies | 118,000 | 3.2 ms | 9.8 ms | 34.1 µs |
| TCP, 1 copy | 177,000 | 2.2 ms | 6.9 ms | 26.9 µs |
| TCP, 2 copies | 93,000 | 4.1 ms | 12.0 ms | 53.1 µs |

The second copy cost 59% of the rate by shared memory and 48% by TCP. A put comes with 1.5 reads, so it
added 54 to 66 µs of node CPU to each put.

## The other workloads, by shared memory

| Workload | Result |
|---|---|
| `get`, 4 KiB | p50 4.3 µs, p99 10.4 µs |
| `get`, 32 KiB | p50 7.4 µs, p99 13.0 µs |
| `squeeze`, 1,000 holders | p50 159 µs, p99 328 µs, longest 1.6 ms, in 2,000 rounds |
| `holders` | 1.8 million pairs/s on one key, 4.2 million on cold keys; grant p99 2.2 ms against 0.26 ms |
| `sweep`, 4 GiB, 5 s TTL | 50,600 of 50,000 offered puts/s with release (arrivals are random), and none without |
