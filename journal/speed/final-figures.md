# The final figures, and why the goals on one machine were missed

**Every goal on one machine was missed, and a last round of tuning found no gain worth a change.** The cost is in messages and wake-ups, and the profile is flat. A model made all the runs, on VMs of 32 Zen 3 cores.

| | Result | Goal | Why |
|---|--:|--:|---|
| By reference, over hashed memcached | 1.26 | 1.5 | memcached placed alike reaches 1.41. The goal allows about 170 µs for an object, and [we need 195 with no releases or idle work](releases-by-udp.md#what-is-left-between-us-and-memcached) |
| The same with 192 readers | 1.03 | 1.2 | [A lone get runs cold](#thin-reads) |
| `reads=`, over plain puts | 0.69 | 0.9 | [A second round of three hops](#the-phases-of-a-read-call) |
| Named keys, over hashed memcached | 0.68 | 0.9 | [Even with no excess in the nodes they would only tie](a-pair-at-its-limit.md#one-key) |
| Named keys, over `3f245ef8` | 0.90 | 1 | [Every node heads](why-named-keys-fell.md) |
| One pair, over memcached | 0.69 | 1 | [The servers' CPU time](#one-pair) |
| An idle node, ms a second | 18 | 8 | [Its periods](#an-idle-node) |

## Every run

These are of `ee609b5b`: three turns in rotating order on one VM, whose host kept back at most 1% of the CPU time, and 3% in one trial of `3f245ef8`. Later changes are to queues and to a node's report of its room.
A script started the stores as `compare.sh` does, with trials and closed loops of 2 s. Each build ran its own benchmark. No trial had a wrong, failed or lost read.
A first VM was given up before any run, since its host kept back 4%.

| Thousands a second | Sustained | Its CPU µs | Closed loop | Its CPU µs |
|---|---|---|---|---|
| By reference | 116.3, 121.4, 119.2 | 212, 207, 205 | 147.4, 148.8, 151.1 | 202, 199, 194 |
| `reads=` | 82.7, 83.9, 81.3 | 303, 300, 305 | 105.6, 111.2, 116.8 | 274, 270, 254 |
| One copy | 131.1, 127.1, 125.0 | 181, 183, 186 | 162.9, 174.2, 174.1 | 185, 175, 176 |
| 192 readers | 73.6, 74.7, 78.4 | 329, 311, 310 | 144.9, 166.5, 140.3 | 225, 208, 234 |
| memcached, placed | 127.5, 132.8, 137.7 | 148, 146, 150 | 167.3, 161.2, 166.4 | 171, 177, 173 |
| The same, one copy | 193.0, 187.7, 185.7 | 121, 120, 120 | 203.2, 203.1, 218.2 | 142, 134, 129 |
| Named keys | 58.4, 64.1, 65.3 | 356, 350, 347 | 103.7, 105.6, 103.4 | 281, 288, 287 |
| `3f245ef8` | 73.6, 70.2, 71.5 | 315, 318, 310 | 111.1, 115.8, 117.1 | 264, 262, 251 |
| `a63d8f8` | 38.4, 52.8, 41.3 | | 77.3, 72.8, 68.7 | |
| memcached, hashed | 94.3, 93.2, 100.6 | 183, 176, 178 | 147.0, 151.8, 157.1 | 192, 188, 186 |
| The same, 192 readers | 72.4, 79.7, 71.5 | 247, 243, 240 | 126.4, 127.3, 134.1 | 233, 229, 225 |
| Valkey | 11.5 | 348 | 96.0 | 273 |
| Mooncake Store | | | 28.8 | 1,128 |

On a VM whose host kept back up to a fifth, Valkey sustained 14.2, and Mooncake Store still had a put p99 of 12 ms at 1.1. That was its only search. Neither was tuned for this shape, and why Valkey's p99 is so high was not traced.

Large rollouts are of `c42fa9c6`, on that VM. Its host kept back nothing in the first turn, and up to 13% later.

| | GB/s | Lost reads |
|---|---|--:|
| By reference; named | 7.66, 7.59, 7.93; 7.93, 7.46, 8.02 | 0 |
| `3f245ef8`; `a63d8f8` | 8.43, 8.09, 7.21; 4.21, 4.47, 4.40 | 0 |
| memcached, placed; hashed | 4.72, 4.83, 5.26; 4.53, 4.82, 4.74 | 8; 3 |
| Mooncake Store; Valkey | 1.80, and 2.86 on a quiet VM; 1.55 | 0 |

## The phases of a read call

Twelve readers were offered more than they could read, so nearly every call had 64 keys. Cells give ms for a call, and of that the reader's CPU time, from one run. The timers are in the reverted commit "Time the phases of a read call".

| | Plain | One copy | `reads=` |
|---|---|---|---|
| Nodes that a call meets, by arithmetic | 26 | 39 | 39 |
| Lookups | 1.77; 0.91 | 1.86; 1.29 | 1.85; 1.14 |
| Checksums, and fetches of large values | 0.58; 0.41 | 0.61; 0.47 | 0.62; 0.41 |
| Claims | | | 0.15; 0.14 |
| Releases or counts | 0.57; 0.51 | 0.81; 0.79 | **2.47; 0.88** |
| The call | 2.98; 1.88 | 3.34; 2.60 | 5.19; 2.67 |
| Thousands of objects a second | 127 | 135 | 85 |

A reader pays 20 to 35 µs for each node in each round, mostly in the kernel. A count must be on both copies before its call returns, so that round waits for the slowest of 39 chains of three hops.
To reach 0.9 of plain puts, a call could take 3.3 ms, and it takes 2.7 before its counts begin. Sending them takes 0.9 more, so the goal is out of reach even if they were answered at once.
With 24 readers, `reads=` carried 101 and 99 thousand of the 100 offered, at a put p99 of 9.8 and 10.2 ms.

In profiles at 75,000 a second, `reads=` cost 320 µs against 255. Request threads rose from 72 to 107 in the kernel, and from 53 to 81 outside it. Of our functions, only the checksums and `Shard::find` (4.0) took over 2.2.

## The last trials

Each was switched alone with `reads=`, and 100,000 a second were offered. The first four are in the reverted commit "Try sending to a pair's nodes in turn, and bounds on claims and counts".

| | Thousands a second | CPU µs |
|---|---|---|
| None | 76.9, 83.0, 83.6 | 297, 288, 289 |
| Counts go to the two nodes of a pair one after the other | 78.6, 82.1, 85.6 | 293, 291, 287 |
| No claims, which breaks a promise | 80.1, 84.4, 84.5 | 286, 287, 286 |
| The janitor sends counts and no call waits, which breaks another | 88.7, 94.2, 93.4 | 299, 299, 301 |
| Values of up to 1 MiB come with their grants | 77.2, 82.1, 82.6 | 301, 295, 295 |
| glibc's thread cache holds 512 blocks of each size | 77.3, 83.9, 82.7 | 298, 291, 294 |
| Gets in place of leases | 79.4, 84.5, 82.2 | 289, 286, 293 |

The guess was that a pair's nodes would share wake-ups if they were asked together. Four more pairs of runs gave 86.2 to 87.0 with it, and 86.6 to 87.1 without. For named puts it gave 103, 103 and 99 in the closed loop, against 103, 104 and 103.

## Thin reads

With 192 readers at 70,000 a second, readers cost 54 µs for an object outside the kernel and 99 in it. Twelve cost 24 and 66. No function of the library but the checksums took 2 µs.
A lone get [still runs 9,500 instructions in 830 lines of cold code](the-clients-straight-path.md). A straight path had saved 5.7% here, and the goal needs 17% more.

## One pair

Each server was pinned to a core, and 1,500 writers and 1,500 readers shared 28 others. Calls had one to three keys, and reads came within 100 ms. This is the final product code, in turn on a quiet VM. Nothing was wrong, failed or lost.

| | Thousands a second | Servers' µs: own code; kernel |
|---|---|---|
| Leasehold | 15.2, 20.6, 20.2 | 34, 35, 34; 103, 70, 71 |
| `3f245ef8` | 16.7, 18.8, 18.2 | 124, 112, 118 in all |
| memcached | 29.5, 27.5, 29.2 | 10, 10, 9; 61, 62, 61 |

Two cores at 105 µs allow 19,000 a second, so the servers are the limit. To tie, a pair would have to do all its own work in no time, since its kernel time alone is memcached's whole cost. [The profile](a-pair-at-its-limit.md) is flat.
An earlier series gave 16.1, 18.4 and 18.6, beside 28.3, 24.1 and 25.8. Its script took a third process for a node, and so pinned one node to a core that clients used too. The 0.70 in [an earlier table](where-the-time-goes.md#later-with-deposits-and-the-larger-ring) may have had that fault.

## An idle node

| Threads | ms a second | Wake-ups |
|---|--:|--:|
| Membership | 4.9 | 138 |
| Request threads, mostly for pings | 3.2 | 106 |
| Its share of etcd, and etcd's client | 3.1 | 78 |
| Timers | 3.0 | 59 |
| Calls to sponsors and watched peers | 1.9 | 81 |
| Others | 1.3 | 49 |

The three runs gave 17.4, 18.2 and 17.6 ms, beside 20.9, 18.9 and 18.2 for `3f245ef8`, and 22.1, 22.9 and 25.3 for `a63d8f8`.
A wake-up costs 34 µs on these VMs, so 8 ms allow 235 of today's 511. Leases and membership tick 90 times a second, and each of a node's 20 calls to peers wakes threads about six times.
Only longer periods, which would slow failover, or a membership that does its own I/O, could halve that. Neither was tried.
