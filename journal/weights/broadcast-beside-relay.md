# Puts beside a broadcast

The goal is a put p99 of 10 ms for a relay at half its peak, where links have room. **It is missed.** One small change was kept, and the rest cost the broadcast too much or gave too little.

The variants are settings in `1239dda`. All runs are `bench/weights_native.sh` and `bench/plain_hosts.sh` in namespaces, on VMs of 8 cores. Where a cell has three figures, each is one run on another VM.

## The first figures measured the benchmark too

It had two writers on each host, and found its peak with them. At half of that, each writer was busy half the time, so calls queued behind their own writer's. It now has eight.

Even so, the relay alone does not meet the goal here. 98% of its puts are in batches of 1.7 MB, whose p99 is 14 to 32 ms at half the peak, and 8 to 10 ms at a fifth. On a link of 1 Gbit/s, such a batch needs 14 ms.
So most runs below have single puts only.

## Where links are full, puts wait in their queues

These are six hosts at 1 Gbit/s, whose queues hold 28 ms. A put crosses four of them with its bytes, and four with its replies. The model is 256 MiB, so a pass is 2.15 s.

| Plain sockets; two runs | A put's p99 on the worst host, ms | Passes |
|---|---|---|
| Alone | 1.9, 1.1 | |
| Beside a chain | 8.4, 8.1 | 1.08, 1.07 |
| The chain, paced at 85% of the link | 1.6, 1.2 | 1.18, 1.18 |
| Beside a mesh: each host pulls 8 pieces at a time from hosts drawn at random | 181, 120 | 1.34, 1.25 |
| The mesh, marked to go last, in hosts and in the switch | 28, 26 | 1.32, 1.24 |
| The mesh, paced to half of the link | 1.1, 1.2 | 1.93, 1.92 |

| Leasehold, at 1,200 single puts a second | Put p99, ms | Slowest reader, s | |
|---|---|---|---|
| Alone | 4.4, 4.3, 7.3 | | |
| Shards share the nodes' links with small writes, as before | 333, 566, 417 | 2.8, 2.9, 2.8 | |
| They take the link for large values | 342, 308, 157 | 3.0, 2.9, 2.9 | Kept, since it also [ends a long stall](broadcast-faults.md) |
| And at most 64 KiB unsent in each of their sockets | 192, 317, 154 | 2.7, 2.9, 2.8 | The puts are not in those sockets |
| Marked to go last, where hosts heed that | 221, 100, 206 | 3.2, 2.9, 2.9 | |
| And where the switch does too | 142, 145, 193 | 3.2, 3.3, 3.1 | Far behind plain sockets, and we did not find why |
| The writer paced at 80% of the link | 73, 558, 315 | 2.9, 3.0, 3.1 | That is about its rate anyway |
| At 50% | 14, 29, 18 | 4.4, 4.4, 4.4 | |
| Two puts and two transfers at a time | 25, 32, 22 | 3.0, 3.0, 2.8 | The best, but see below |

Transfers that meet at random keep links busy only by queueing. A chain does not, and has both the speed and the short waits. But [fixed paths](broadcast.md#two-fixed-trees) were no faster for us, and one slow host stops them.

Small windows are free on six hosts with no delay, whose uplinks need be only 80% busy. On 60 VMs, a limit of 12, 8 or 5 transfers gave 1.6, 1.7 and 1.9 passes, against 1.5. A window that keeps the delay low would have to settle there,
so none was built.

## Where links have room, puts wait for cores

These are three hosts at 100 Gbit/s and a model of 1 GiB. No packet was dropped. The nodes' control threads spent 0.2 to 0.4 s waiting for a core for each second on one with the relay alone, and 0.6 to 0.7 s beside the broadcast.

| 6,000 single puts a second | Put p99, ms | Slowest reader, s |
|---|---|---|
| Alone | 3.0, 4.9, 2.6 | |
| Beside the broadcast | 42, 127, 22 | 1.6, 1.6, 1.2 |
| Nodes serve shards and mirrors last: 256 KiB when nothing else waits, or once in 1 ms | 30 and 19, 68 and 45, 14 and 14 | 2.0, 1.9, 1.2 |
| Two puts and two transfers at a time | 8.8, 13, 4.9 | 3.3, 3.3, 2.1 |
| The writer paced at 2 Gbit/s | 7.9, 48, 4.0 | 4.6, 4.6, 4.5 |

**Serving shards last halves the p99, and was not kept.** It still misses the goal, slows the broadcast by up to a quarter, and is a second queue in every node's loop. With batches at 9,000 a second it gave 22 to 32 ms, against 28 to 29 on the same VMs. One read in each
turn, with no gap, gave nothing. The expectation was that puts wait behind shards within a thread. But a thread cannot put them first while it has no core.

Plain sockets on these links keep a p99 of 1.4 to 2.0 ms for 27 KB, and 6.6 to 9.4 ms for 1.7 MB, beside a mesh that gives each host 5 to 7 Gbit/s. They make only 300 puts a second. So the links do not explain the miss, and
the cores explain it only in part: no run had a machine for each host, with cores to spare, on a fast network. That is the run to make next. If it still misses, try a window that shrinks only while nodes report other puts.
