# The roofline of the cluster's shape

## The problem

On 60 nodes with two copies, Leasehold relayed little over half as many objects as memcached. The aim was twice as many, and the
cause was thought to be messages: a batch of 64 gives each node about one object. Before rebuilding anything, I wanted to know what
any store could reach, and how much of an object's cost is messages.

## What an object needs

An object has 27.2 KB on average. It is written to two servers and read 1.5 times, so 3.5 transfers and 95 KB cross sockets.

**Bytes.** With `send`, the kernel clears a fresh page, copies into it, and copies out at the other end: three passes, or 285 KB for
an object. With `vmsplice` there is only the last copy. On loopback a segment holds 64 KB, so bytes alone make 1.45 segments.

**Messages.** A call is one request and one reply for each server that it touches. `n` keys touch `S × (1 − (1 − 1/S)^n)` of `S`
shards. Each message also wakes a process, unless that process is awake already.

| For each object, with calls of | Exchanges to put | To read | Messages |
|---|--:|--:|--:|
| One key | 2 | 1.5 | 7 |
| 64 keys; 60 shards, with each second copy on the next server | 53/64 | 1.5 × 39.5/64 | 3.5 |
| 64 keys; 30 pairs of servers | 53/64 | 1.5 × 26.6/64 | 2.9 |
| 256 keys, merged by a host; 60 shards | 60/256 | 1.5 × 59/256 | 1.2 |
| 1,024 keys | 60/1,024 | 1.5 × 60/1,024 | 0.29 |
| Four groups of 16 | 7.6/64 | 1.5 × 3.8/64 | 0.42 |
| One group of 64 | 2/64 | 1.5/64 | 0.11 |

`relay`'s reads come in smaller calls than its puts. At 100,000 objects a second, each of 24 readers has 6 reads due in a tick, and
those go to 6 servers. So a store that keeps up pays nearly 3 messages for an object's reads, where full calls pay 1.2.

## Measured

`leasehold bench sockets` sends exactly these bytes and messages, to 60 one-thread servers that keep them in a ring too large for the
caches. It has no keys, no index and no checks. These are single 2 s runs at `34f217b`, with 48 clients, on an idle 32-core EPYC VM.
Messages are TCP segments that carry data. Costs are for each object, over all processes.

| Calls | Objects/s | Messages | Switches | CPU µs |
|---|--:|--:|--:|--:|
| Of 17-byte objects: one key | 135,000 | 7.0 | 5.3 | 183 |
| 8 keys | 204,000 | 6.3 | 2.1 | 120 |
| 64 keys, 60 shards | 423,000 | 3.5 | 0.57 | 57 |
| 64 keys, 30 pairs | 504,000 | 2.9 | 0.54 | 48 |
| Of rollouts: one key | 94,000 | 7.8 | 5.5 | 263 |
| 8 keys | 120,000 | 7.1 | 2.2 | 207 |
| 64 keys, 60 shards | 157,000 | 4.5 | 0.70 | 172 |
| **64 keys, 30 pairs** | **159,000** | 3.9 | 0.64 | 170 |
| 256 keys | 177,000 | 2.1 | 0.21 | 164 |
| **1,024 keys** | **179,000** | 1.7 | 0.08 | 161 |
| Groups of 16 | 198,000 | 1.8 | 0.23 | 140 |
| **Groups of 64** | **194,000** | 1.7 | 0.14 | 145 |
| memcached under `relay`, independent keys | 140,000 | 5.2 | 1.1 | 201 |
| memcached, groups of 64 | 167,000 | 2.4 | 0.51 | 148 |
| Leasehold at that commit, independent keys | 77,000 | 8.2 | 4.3 | 404 |
| Leasehold, groups of 64 | 163,000 | 2.3 | 0.86 | 167 |

The small objects' counts match the first table. Their costs fit **13 µs for a message and 17 µs for a switch**, to within 4 µs. That is
slow, probably because the cores are virtual. Taking those from the rows of 64 keys leaves about **120 µs
for the bytes**. That figure is for a full machine: memcached's groups cost 99 µs in all at 111,000 a second, and 148 µs at 167,000.

So an object costs about `120 + 13 × messages + 17 × switches` µs, with the messages of the first table, and 32 cores give:

| | Messages | Switches | µs | Ceiling by this sum | Measured |
|---|--:|--:|--:|--:|--:|
| Independent keys, each client for itself | 2.9 | 0.64 | 169 | 190,000 | 159,000 |
| Independent keys, batched by host at no cost | 0.29 | 0.08 | 125 | 256,000 | 179,000 |
| Groups of 64 | 0.11 | 0.14 | 124 | 258,000 | 194,000 |

The measured rates are lower for two reasons. Cores were 10% to 15% unused, and more clients did not fill them (96 gave 152,000). And
large calls cost more for each byte (140 to 155 µs), probably because a reply no longer fits in a core's cache: 1,024 keys are 28 MB.

### By reference

In a profile of the groups, on 8 cores of a busy machine, clearing and allocating pages took 28% of the time, the sender's copy 11% and
the receiver's 15%. Leasehold sends large values with `vmsplice`, which leaves only the last. So its ceiling is the one with
`--refer-from`, where messages from that size up are spliced in both directions. These runs are from a second VM, at `b8a8f54`. Its host took
back about a tenth of the processors' time, so the CPU figures are steadier than the rates.

| Thousands of objects/s (CPU µs for each) | Copied | Spliced from 4 KiB | From 32 KiB | The same, small pages |
|---|---|---|---|---|
| 64 keys, 60 shards | 132 (172) | 150 (141) | 169 (133) | 191 (133) |
| 64 keys, 30 pairs | 147 (170) | 185 (122) | 180 (123) | 195 (125) |
| 256 keys | | | 305 (82) | |
| 1,024 keys | 163 (171) | 338 (84) | 326 (86) | 349 (86) |
| Groups of 16 | 187 (129) | 325 (76) | 306 (78) | 321 (80) |
| Groups of 64 | 181 (143) | 343 (71) | 356 (71) | 359 (74) |
| memcached, independent keys | 122 (194) | | | |
| memcached, groups of 64 | 172 (141) | | | |

Spliced bytes cost 60 to 80 µs for an object, in place of 120 or more. Huge pages make no difference. `sendfile` was tried first, and was
slower than copying (74,000 groups' objects a second against 105,000, on 8 busy cores), with three times the switches. It moves 64 KB at a time.

## What follows

| Ceiling, as a multiple of memcached | Copied | Spliced |
|---|--:|--:|
| Independent keys, each client for itself | 1.1 to 1.2 | 1.5 |
| Independent keys, batched by host at no cost | 1.3 | 2.5 to 2.8 |
| Groups | 1.1 to 1.2 | 2.0 |

- **My first guess was wrong.** I expected memcached to be far from the ceiling, and messages to be the whole gap. They do explain Leasehold's
  excess at `34f217b`: its 3 more messages and 3 more switches than memcached are about half of its extra 200 µs. But with every message gone, a store that
  copies would beat memcached by a third.
- Twice memcached's rate needs both at once: every byte sent by reference, and calls merged or grouped. For groups that is the ceiling itself,
  with nothing left for keys, checksums, leases or the harness.
- An agent must not carry the bytes through sockets of its own. [Both proxies](peers.md#proxies) did, and halved the rate.
- A switch costs more than a message, so an agent that saves three messages and adds three switches loses.
- Merging needs a queue. Below saturation there is little to merge, so the ceiling for a 10 ms p99 is nearer the first row than the second.
- On loopback the sender also pays for receiving. A real card moves that work to the other machine, and makes smaller packets. None was measured.

## The harness

In a profile of `relay --group 64` on six nodes (8 cores of a busy machine), the harness took about 4% of all CPU. Comparing bytes was at most 2.8%,
which is 16 GB/s, and keys, draws and notices were about 1%. Making a value costs nothing, since it is a window into a pool. None of that was worth changing.

Its sleeps were. Every reader woke at every 1 ms tick, and a writer that had found one reader behind slept for 1 ms divided by the number of readers. Now a reader sleeps until
its first read is due, and a writer wakes it only if it has handed over an earlier one. A writer sleeps only when every reader is behind. Reads
fall due at the same moments as before. Two runs each, on one node and 4 cores of a busy machine:

| Writers + readers | Switches for each object, before | After (`7e769c5`) | Client CPU µs, before | After |
|---|---|---|---|---|
| 4 + 6, at 1,000 puts/s | 8.0, 9.0 | 4.2, 4.5 | 283, 209 | 178, 239 |
| 20 + 30, at 350 puts/s, as on a real host | 66, 95 | 8.2, 6.5 | 794, 1,089 | 388, 461 |
| 8 + 2, closed loop | 0.39, 0.58 | 0.36, 0.29 | 34, 28 | 23, 24 |

On a full 32-core machine it changes nothing, since readers there have work at every tick: memcached had 1.1 to 1.2 switches before and after.
