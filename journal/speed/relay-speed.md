# The speed of `relay`

## The problem

The baseline, `a63d8f8`, tied with memcached on the same host and lost to it by TCP
([baseline.md](baseline.md)). More threads did not help. The targets were five times and twice
memcached. **Neither was reached**; `docs/performance.md` has the figures. This is what was tried.

The first part is up to `9552bd5`. [The second pass](#the-second-pass) overturned two of its conclusions, and
[the third](#the-third-pass) changed where a client is served. [The fourth](#the-fourth-pass) went after the node's shared memory, and the fifth after
[sends](sending.md) and [frees](../store/frees.md).

Rates are closed-loop puts/s on an idle 32-vCPU EPYC VM that clients and node share, with an 8 GiB node
and runs of 1.5 to 3 s. Each has three runs, all shown. The host had other tenants, and a round in which
they were busy is low across all its variants.

## Where the time goes

| Change of workload, 16 writers and 16 readers | Puts/s | CPU for each object |
|---|--:|--:|
| 256 B objects | 861,000 to 877,000 | 17 µs |
| 4 KiB | 670,000 to 711,000 | 25 µs |
| Rollouts, 27 KB | 277,000 to 321,000 | 67 µs |
| 128 KiB | 85,000 to 88,000 | 200 µs |
| Rollouts, one writer and one reader | 67,000 to 76,000 | 27 µs |
| Rollouts, two separate nodes at once, summed | 361,000 to 384,000 | 63 µs |

At 128 KiB the job moves 11.4 GB/s of payload. Each byte is passed over five times: into the ring, into
the arena, and one and a half times each out of it and through the harness's comparison. That is
57 GB/s of copying, on a machine whose 16-thread `memcpy` gives 63. So **the ceiling for rollouts here
is about 420,000 puts/s**, whatever the node does, and five times memcached would need three times this
machine's memory bandwidth. Only views, which copy nothing, get under it, and the workload says to copy.

Two separate nodes summed to a fifth more than one, so about that much was the node's own contention.

## What helped

| Change | Commit | Effect |
|---|---|---|
| One-pass copy and checksum, huge pages, prefetching a shard's lines, fewer wake-ups | up to `09ba402` | 153,000 / 204,000 / 262,000 to 276,000 / 275,000 / 303,000, with 8 writers. In the one round with an idle host, 16% |
| Spin for 50 µs before sleeping on a lock | `0927ff7` | 266,000 / 323,000 / 313,000 to 312,000 / 379,000 / 377,000, with 30% fewer context switches |
| Send by reference, with `vmsplice` and `splice`, over TCP | `0927ff7` | With 24 threads of each kind: 222,000 / 227,000 / 215,000 to 255,000 / 250,000 / 232,000. With 16: no clear change |
| Poll for 300 µs rather than 60, and back off once preempted | `b32e7a0` | Closed loop unchanged. At 260,000/s the put p99 went from 60.8 / 7.9 / 9.0 ms to 7.1 / 7.0 / 7.7. With 200 clients, a get's p50 went from 153 / 132 / 117 µs to 28 / 40 / 60, and its p99 got about 15% worse |
| Lookups and releases a run at a time, signed outside the lock | `e7a9c5a` | One hot key: 1.4 / 1.4 / 1.8 million pairs/s to 3.2 / 3.7 / 3.8. With the spinning lock, 6.3 / 6.0 / 5.8 |

The lock was the surprise. A third of the machine sat idle while writers waited, and the profile did not
show why, since a sleeping thread takes no samples. glibc's adaptive mutex gives up after a few
microseconds, and waking an idle virtual CPU takes tens.

Sending by reference costs a second round trip for the stamps, since the kernel reads the pages late. So
it is used only from 128 KiB of a batch. The version measured above kept a 1 MiB pipe for each thread.
Sixty-four of those spend an unprivileged user's whole allowance, and shrink every later pipe of theirs, so
each send now makes its own.

## What did not

These are in `703dc34` and `3e789a9`, chosen by `LH_TRIAL`. The reference was 279,000 / 290,000 / 307,000.

| Variant | Puts/s |
|---|--:|
| Non-temporal prefetch of the arena by readers | 267,000 / 289,000 / 313,000 |
| That, and of the ring by the node | 271,000 / 299,000 / 299,000 |
| Ordinary prefetch, 1 KiB ahead | 269,000 / 301,000 / 307,000 |
| Ordinary stores into the ring, not streaming ones | 265,000 / 298,000 / 304,000 |

With the spinning lock, never polling for replies at all gave 294,000 / 368,000 / 373,000, the same as
polling. Polling is for single calls.

Over TCP the put p99 is already 7 to 11 ms at 80,000 puts/s, so the sustained rate is far below the closed
loop's, and below memcached's. Polling sockets for 40 µs rather than 300 (`42084b4`) was the first suspect.
It cut client CPU by a fifth, but the p99 at 80,000/s only went from 10.7 / 8.5 / 7.7 ms to 7.2 / 8.3 / 9.6,
and a single 32 KiB get's from 93 / 99 / 107 µs to 181 / 177 / 183. It was taken out. The median put takes
over 2 ms at that rate, so the tail is probably just the largest batches, each served by one thread. That
is the first thing to profile next.

## Wrong guesses

- "Streaming stores into the ring will save a tenth." They halved that line of the profile, and the rate
  did not move.
- "The kernel's copies are most of TCP's cost." Removing both on the sending side gave a tenth.
- "Shared memory will be several times a Unix socket." For one small get it is. For batches of 27 KB both
  are bound by the same memory.

## Not tried

The first three were built later: [io_uring](io-uring.md), [streams](streams.md) and [pieces](large-puts.md#pieces).

- **io_uring.** A batch is already one system call each way, and container runtimes often block it.
- **Several streams for one large object.** One reader thread is bound by its own receive copy.
- **Streaming a put to its second copy as it arrives.** It would shorten a large put, not raise the rate.
- **A shard owned by one thread**, with clients routing to it. It would end the moving of lock lines
  between cores, which is most of the 17 µs above, but cut each batch into as many pieces as threads.
  It is the next thing to try for small objects.
- **The hot key** stands at about 6 million pairs/s against a target of 10. Cold keys reach no more, so
  the limit is now 1.3 µs of work for each pair on 8 cores, spread thinly over decoding, SipHash and
  encoding. The lock is not fair, which is why the hot key's p99 is far above a cold key's.

## The second pass

These runs are on 24 of the 32 cores, with other work on the rest. They differ by about 12% either way.

**The ceiling of 420,000 was wrong.** This machine reads 200 GB/s and streams 190 GB/s of stores; the
63 GB/s was for a copy between two cold buffers. What looked like bandwidth was latency. The VM's cores are
spread over two sockets, and a line takes 150 to 300 ns to pass between them. **The TCP tail was not the
large batches** either. It came with polling that kept woken threads off their cores, and with pacing timers.

| Change | Commit | Effect |
|---|---|---|
| Prefetch 4 KiB ahead while copying, into the next object too | `dbd21f0` | Alone, 16 KiB objects: 7.6 to 15.4 GB/s on one thread, 78 to 126 on twelve. In `relay`, 414k to 445k |
| [Evict neighbours together](../store/sweeps.md) | `946a0be` | 488k to 647k |
| Prefetch lookups, releases and evictions in stages | `de1fbc7` | Node CPU apart from copying: 8.2 to 8.0 µs. The misses went, and waits for locks took their place |
| Let go of a shard between stages | `6fd0d40` | 622k to 716k, which is within the noise |
| [Yield while polling; no pacing on loopback](waiting.md) | `3d1baa6` | 570k to about 780k; TCP 256k to about 470k |
| Evict for a large put outside the queue's lock | `2cf310f` | `relay`'s put p99 beside `weights`: 18 ms to 2.3. Before sweeps it was 608 |
| [A control thread for each core](waiting.md#threads) | `371a480` | 670k to 800k |

CPU for each object, in µs, from profiles of the closed loop:

| | Shared memory, before | After | TCP, after | memcached |
|---|--:|--:|--:|--:|
| Copies and checksums | 15.0 | 10.2 | 11.1 | 23 |
| The harness, with its comparison | 2.5 | 2.5 | 2.5 | 3 |
| Index, leases and room | 12.5 | 7 | 7 | |
| The kernel's TCP, apart from copies | | | 19 | |
| Everything, with polling and idle time | 51 | 30 | 60 | 80 |

Five times memcached would be 16 µs, and copying and checking alone take 13. Twice memcached by TCP would be
40 µs, which is what is left with no polling and no idle time at all. A segment of 64 KiB costs about 5 µs to
send and receive, whoever sends it. So both targets need fewer copies than the workload allows, or larger
segments than the kernel's default.

Also tried: streaming stores for batches over 500 KB (618k and 508k, against 580k and 555k). The copy got a
third cheaper and the comparison twice as dear. Weighed and not built: keeping the splice pipe (1.3% by the
profile), io_uring (system call entry is 3%, mostly in polling), and sending a batch's values with its grants
(one round trip of three, and the stamps would still need theirs).

### The hot key

| | Pairs/s | Grant p99, hot and cold |
|---|--:|--:|
| `9552bd5` | 6.7 million | 5,243 and 110 µs |
| Frames encoded in one step; one lookup for a run of one key; `-fno-semantic-interposition` | 9.6 million | 245 and 63 µs |
| Waiters no longer prefetch the lines that the holder is using (`79a0cd6`) | 9.3 million | 208 and 268 µs |
| A run is counted in one step (`513b879`) | 18.7 to 21.3 million | 79 to 83, and 94 to 169 µs |

Half of the node's time had been spinning on one lock. The fix that was planned, a fair lock, was not needed:
once 64 grants are one addition, the lock is mostly free. Tokens are consecutive numbers, so they can all be
made and signed after it is let go. A batch of different keys gains nothing from this.

### What the gain came to

The closed loop is 2.3 times the baseline's. The lead over memcached grew less, since two of the findings
helped it too: with Reno and more threads, its sustained rate went from 187,000 to between 236,000 and
288,000. With 18 threads on 24 cores it held 214,000, and the ratio would have read 2.05, not 1.5.

## The third pass

The large changes were [stations](stations.md) and [pockets](../store/sweeps.md#pockets). The rest:

| Change | Commit | Effect |
|---|---|---|
| The harness keeps due reads in a wheel, not a heap | `e8f9423` | Less client CPU for every store |
| Non-temporal prefetch on AMD, 8 KiB ahead | `ffd23b1` | Alone, four threads on 1 MiB: 101 to 108 GB/s on Zen 5, and no change on Zen 3 |
| A prefetch cursor that runs across objects | `4d3b176` | Nothing. Taken out |
| A plain send in place of `splice`, now that both ends share a core | | Equal |
| One pass with 256-bit vectors | `0466cdb` | Below |
| One pass with 128-bit vectors | `0466cdb` | Below. Taken out |

Large reads had met their target on one machine and missed it on another, and we had put that down to slower
cores. The second machine was a Zen 3, with no AVX-512, so it had never run the one-pass copy at all.

| Four threads, cold source, GB/s at 16 KiB, 1 MiB, 16 MiB | Zen 3 | Zen 5 |
|---|--:|--:|
| `memcpy`, with no checksum | 43, 53, 26 | 60, 69, 85 |
| `memcpy`, then isa-l | 26, 32, 21 | 48, 79, 72 |
| 128 bits | 31, 33, 25 | 57, 64, 63 |
| 256 bits | 39, 47, 27 | 73, 96, 90 |
| 512 bits | | 72, 108, 97 |

At 128 bits the multiplier is the limit, on these two at least. No Intel processor was measured. Through the
whole read path on Zen 3, 1 MiB went from 69%, 63% and 63% of `memcpy` to 99%, 93% and 90%.

### What is left

CPU for each object in the closed loop, in µs, on 24 cores of a quiet Zen 5 host:

| | Shared memory | TCP |
|---|--:|--:|
| Copies and checksums | 5.0 | 5.1 |
| The harness's comparison | 1.2 | 1.1 |
| The rest of the node: index, leases, room | 7.0 | 5.6 |
| The rest of the client | 1.8 | 1.9 |
| The kernel, apart from copies | 2.1 | 13.6 |
| Idle | 1.3 | 2.4 |
| All | 18 | 30 |

memcached takes 41 to 44 there. Five times its rate would leave under 9 µs, and 6 of those are the workload's own
copying and checking. The node's 7 µs are cache misses spread over thirty functions, none above 0.8. By TCP no
kernel function but the copy is above 1.4 µs: pinning pages is that, and making a pipe for each send is 0.4.

Short trials overstate all this. That host held 1,116,000/s for 3 s, and about 800,000 for 60 s, by when leaked
leases pin a fifth of a 48 GiB node. [One cause](../store/sweeps.md#which-hole-a-pocket-takes) was ours, and is fixed.

### The peer was under-tuned

We had tried memcached in several processes only with few threads each, and with many threads only in one
process. On a faster host, one process stopped at about 470,000 whatever its threads, on 24 cores or 32.

| Processes and threads | 1 x 56 | 1 x 96 | 2 x 8 | 2 x 24 | 2 x 48 | 3 x 32 | 4 x 12 | 8 x 8 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Closed loop by TCP, thousands | 495 | 477 | 404 | 569; 573 | 670 | 632 | 576 | 492 |

These are single runs, and the host is noisy. The comparison now uses 2 x 48. Against 1 x 56, the ratios in
`docs/performance.md` would read about a quarter higher, and earlier ones were probably flattered too.

## The fourth pass

The third pass called the node's 7 µs "cache misses spread over thirty functions". By source line they were two things:
[spinning for locks](turns.md) and [the arena's trees](../store/sweeps.md#refilling-a-block). Inlining had hidden the first. The gap between the
closed loop and the sustained rate was partly [two clients sharing a core](stations.md#two-clients-on-one-core).

TCP gains only the node's share. Without stations, at 400,000 puts/s on 24 cores, the machine is simply full: about 58 µs for each
object, over half of it in the kernel. These were tried as switches in the work tree, three or four runs each, and none was kept:

| Variant | Result |
|---|---|
| The client never polls, or the node, or neither; or both poll for 30 µs | CPU fell by under a tenth, and reads were later. So polling is not the cost |
| Plain sends for fetches, which spare the stamps' round trip | Node CPU 28 µs against 25, and the read p99 138 to 281 ms against 17 to 55 |
| Plain sends for puts too | 30 µs, and worse again |
| One pipe for each thread; small pieces sent by reference; the pages for copies faulted in bulk | Closed loop 507,000 to 581,000 against 527,000 to 556,000 |
| A private pool of bytes in each writer, so that they do not share page counts | No change |
| Link-time optimisation, by shared memory | No change |

One idea was left alone on purpose. On loopback the reader's kernel copies from cold memory at 6 GB/s, and a station could
prefetch for it. That would move the benchmark and help no client on another host.

With two copies on one machine, an object costs about 100 µs, and the profile is led by waking the next node's thread. Hints now go in
runs, which did not move the rate.

The last search on the Zen 5 found no sustained rate, down to 345,000. Its host was taking back 15% of the cores' time, and in bursts far more. We
first suspected the new rule for yielding, but at 600,000 a second `0bcf9fa` fell behind just as badly whenever stolen time was high.

Ten minutes later no time was being stolen, and that machine held 895,000 a second by TCP against memcached's 392,000. That would meet the
target, and we do not count it: shared memory had held only 650,000 just before, so the machine had changed speed between the lines.

### Its searches

At `591502c` unless named. Its main pairs on B were 664,300 against 261,300 on the same host, and 413,400 against 238,700 by TCP.

| Sustained puts/s | Leasehold | memcached | Ratio |
|---|--:|--:|--:|
| B, same host, at `a9c1e4c` | 596,200 | 267,400 | 2.2 |
| B, same host, at `0bcf9fa`, on that VM | 573,700 | 267,400 | 2.1 |
| B, TCP | 400,500 | 208,800, with its search cut short | |
| A, same host, while drifting | 650,400 | 271,300 | |
| A, TCP, while drifting | 895,500 | 391,500 | |
| A, TCP without stations, while drifting | 646,600 | 391,500 | |
| A, same host, at `f62cd13` | 798,600 | 485,800 | 1.6 |
| A, TCP, at `f62cd13` | 491,700 | 438,700 | 1.1 |
| A, TCP without stations, at `f62cd13` | 375,000 | 438,700 | **0.85** |

Closed loops, in turn:

| Run | Older commit | Its rates | This one's | Ratio of medians |
|---|---|---|---|--:|
| Shared memory, 12 writers and 16 readers, 32 GiB, 3 s | The baseline, `a63d8f8` | 264,303; 289,206; 284,456 | 944,398; 970,703; 978,163 | 3.41 |
| TCP, 16 and 24 | The baseline | 203,042; 205,327; 207,019 | 568,009; 607,124; 534,340 | 2.77 |
| Shared memory, 14 and 18, 48 GiB, 6 s after 6 s | `0bcf9fa` | 844,000; 865,000; 742,000 | 781,000; 987,000; 1,100,000 | 1.17 |
