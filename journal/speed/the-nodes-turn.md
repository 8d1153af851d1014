# The cost of a node's turn

## The problem

On 60 nodes, [a node cost about 190 µs for each object, and memcached 100](the-new-path-timed.md). The hope was to reach [the model's cost](roofline-of-the-relay.md) in the event loop and the put path.
**That was missed: the changes here save about 5% of a control thread's time, or 1% on a node with several.**

This profile has 30 nodes of one control thread, on four Zen 5 cores, with `relay` at 10,000 puts a second. Control threads took about 155 µs and 3 wake-ups for each object.

| Where | Share of the control threads' time |
|---|--:|
| Kernel: `sendmsg` | 20% |
| `recv` | 15% |
| `epoll_wait` | 14%, of which 1.6 points start and cancel its timer |
| The kernel's rest | 6% |
| The store | 14% |
| Sessions and the put path | 7% |
| The C and C++ libraries, mostly on return from a system call | 6% |
| The loop, channels and links | 5% |
| Copies and checksums | 5% |
| Leases | 4% |
| The clock | 3% |

A turn already made one `epoll_wait`, one `recv` for each ready connection and one `sendmsg` for each with output. Polling took 0.2%, and a put allocated nothing.
The loop and the put path together are an eighth of the time, so rewriting them could not close the gap, and they were not rewritten. Over half is the kernel's price for messages.

## Trials

Runs in turn differed by 5% or more. So four clusters of 8 nodes ran at once on the same four cores, each with its own `relay --rate 1250 --batch 8 --writers 4 --readers 2 --transport tcp`.
Each of five rounds had one fresh seed for all four. Two copies of one build then agreed within 2% in every round. Such nodes are colder than those of the main benchmark, so only the ratios carry over.
Figures are the control threads' µs for each object. Nothing was wrong, failed or lost.

| Change, alone | Without | With | Gain | Kept |
|---|---|---|--:|---|
| A lasting timerfd in place of a timeout, and one clock reading for a message's deadlines | 325, 329, 304, 321, 316 | 318, 325, 306, 308, 315 | 1.5% | Yes |
| The same again | 325, 318, 306, 283, 273 | 326, 314, 306, 279, 269 | 0.7% | |
| And again | 298, 316, 307, 308, 293 | 296, 315, 312, 306, 294 | None | |
| Acknowledgements wake no head, which reads them at its next turn | 318, 325, 306, 308, 315 | 320, 327, 305, 308, 314 | None | No |
| Code on huge pages, shared by the processes | 293, 289, 293, 302, 311 | 288, 285, 289, 297, 309 | 1.2% | No |
| The main thread's heap on huge pages | 326, 314, 306, 279, 269 | 320, 311, 307, 280, 269 | 0.5% | No |
| Each thread's heap on huge pages, by glibc's tunables | 326, 314, 306, 279, 269 | 310, 305, 298, 271, 260 | 3.4% | No: 84 MB more for each node |
| One heap for all threads, on huge pages | 296, 315, 312, 306, 294 | 285, 300, 298, 298, 283 | 3.8% | With one control thread: 9 MB more |

- **Acknowledgements.** Reading them late saved 7% of the wake-ups and no time, perhaps because each turn then tries a `recv`. It would also delay refusals, and reads on other threads.
  It is the reverted commit "Try reading acknowledgements only when something else wakes the head".
- **The heap.** The first guess was that partitions and shards mattered, which is the commit "Try huge pages for the heap that holds partitions and shards". Most of the gain is in what other threads allocate.
  Several control threads would contend for one heap's lock. That was not measured, so they keep their own. Earlier trials had found no gain in huge pages, but could not resolve 4%.
- **Code.** The trial linked with 2 MiB alignment, dropped the file from the page cache, and called `madvise` at the start. That is too particular for 1%. Link-time optimization, static linking and ordering functions were not tried.
- **The clock.** A shard's lock still reads it, since a process that was paused within a turn must not serve on a lapsed membership.
- **Links** do not use the clients' completion table. A reply's id names its partition, and the pending write there is the record, so a table would be a second one.
- A first attempt at measuring side by side filled the cores. Two copies of one build then differed by 8%.

[A later profile](where-a-batch-waits.md) of the writers found no large cost either.
