# Releases still go by TCP

**Releases that wake no node saved 6% of the CPU time of `relay`, and let its readers carry about a tenth more. A plain get saves as much, so the second transport was not kept.** Several smaller changes gained nothing.
The reverted commit "Try releases by UDP, and switches on rings, sends and turns" has them all. A model made the runs, by reference on 60 nodes and 32 quiet Zen 3 cores, in turn, for 3 s each.

## The problem

A reader's 64 keys lie on about 26 pairs. It wakes a node of each for the lookups, and again for the releases. Waking is the largest entry of its profile, at 14 µs for an object.
[Holding releases back](releases-ride-for-a-millisecond.md) had failed, and left UDP as the trial to make.

## The trial

The reader sends all its releases in one `sendmmsg`. A node reads that socket only when something else has woken it, and at most every 2 ms. Nothing is sent again, so this is a bound.

| | CPU µs at 100,000 a second | Of it, readers' kernel | Thousands a second that 12 readers finish, of 150 |
|---|---|---|---|
| As it is | 232, 229, 229 | 53, 50, 50 | 91, 79, 104 |
| By UDP | 230, 215, 211 | 47, 44, 43 | 101, 106, 109 |
| Corked, which breaks the 5 ms | 225, 211, 214 | 44, 39, 40 | 100, 106, 117 |
| Gets, which send no release | 219, 219, 212 | 41, 40, 39 | 99, 108, 103 |

The host kept back up to 9% of the CPU time in the first two turns. In the last column readers fell seconds behind, and most runs lost plain objects to eviction.
With 192 readers, UDP gave 338 and 335 µs, gets 330 and 327, and neither 349 and 351. With named keys those were 308 and 304, 303 and 302, and 318 and 322.

## Why it was not kept

- Only a program that holds leases gains. `get`, `get_many` and `get_leased` with `Leases::kCounted` send no release for a value that came with its grant, and `reads=` sends counts.
- A lost datagram would hold memory for a second or more, and so would a firewall that passes only TCP. That needs a probe, a second copy on the stream, and a new condition on the promise of 5 ms.
- A third of the gain or more is the sender's share of a wake-up, which it pays only on loopback.

`SO_RCVLOWAT` on the same connection, with padded requests, would keep the promise. But a node with several threads would then need a timer on each. That costs most of a wake-up, so it was not built.

## What gained nothing

Each was switched alone in one running cluster, at 105,000 objects a second.

| | CPU µs | Put p99, ms |
|---|---|---|
| None | 224, 227, 223 | 8.3, 9.3, 9.2 |
| The chain sends by reference from 48 KiB, not 128 | 224, 227, 223 | 8.5, 9.2, 9.5 |
| It never does | 230, 237, 230 | 10.3, 11.6, 12.1 |
| A node takes 96 KiB of a ring in a turn, not 256 | 227, 230, 223 | 9.2, 9.4, 10.0 |
| 1 MiB | 222, 224, 218 | 8.4, 8.3, 8.9 |
| A writer wakes its node only for 128 KiB | 224, 228, 222 | 8.9, 9.5, 9.0 |
| A head holds its output until it has 128 KiB | 226, 226, 224 | 9.4, 8.7, 9.6 |
| At most 128 KiB come with a node's grants; 256 KiB | 223, 225, 223; 226, 224, 224 | 8.5, 8.8, 9.1; 8.8, 8.4, 9.1 |

The gain of 1 MiB did not show again on a second VM, whose host was busy. Nor did larger receive buffers, or huge pages for a small node's tables, gain anything there. Values of up to 4 MiB with their grants were slower, and so was a reader that wakes for every reply.

## What is left between us and memcached

One profile of each at 110,000 a second, placed alike, in µs for an object.

| | Leasehold | memcached |
|---|--:|--:|
| Writers | 12 | 24 |
| Readers: kernel; own code | 44; 24 | 36; 7 |
| Request threads: kernel; own code | 63; 63 | 64; 18 |
| Fetch threads, timers, membership and etcd | 23 | |
| All | 229 | 148 |

Of the request threads' 63, copies with checksums take 11, and the store about 20. No other function takes 2. To sustain 1.5 times hashed memcached, an object may cost about 170 µs. Ending every release and all idle work would leave 195.
The rest is checksums, leases, seals and one order of eviction, all on cold caches. So that goal is out of reach on one machine, with these promises.

## Wrong guess

"Head and tail take turns on one core, since a socket wakes its reader there." A trace of 497 batches showed the same core for 5% of the pieces, and for 19% in the slowest fifth.
In the faster half a call took 2.3 ms: 0.2 until the head's first read, 0.4 until the tail's, 1.4 at the tail, and 0.3 for the answers.
