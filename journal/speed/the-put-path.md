# The node's put path

**A put now runs 16,600 instructions at the head and 13,400 at the tail, down from 20,000 and 15,800. On 60 nodes that saves about 2 µs of their 145 for an object, because a put's time is mostly the store's cache misses.** The goal of memcached's 5,400 was missed.

A model made these runs, on four cores of a machine whose load average was 25 to 90. Only figures from within one run, or from one core at one time, can be compared.

## The problem

In `relay` by reference, [the nodes' own code took 64 µs for an object, and memcached's 19](where-the-time-goes.md). An [earlier study](a-pair-at-its-limit.md) had straightened the read path for a gain of 1%, and named puts as the larger cost.

This is the control threads' time on 8 hosts at 12,000 objects a second, in µs for an object. It covers two copies and 1.5 reads.

| Where | µs | Of it |
|---|--:|---|
| Replies and acknowledgements, by `sendmsg` | 12.6 | 3.1 to copy values for readers, and 2.0 to clear the pages for them |
| Waiting and being woken | 13.6 | |
| `recv` | 12.9 | 5.0 for the tail's copy, and 3.9 for [TCP's acknowledgements](acknowledgements-ride-on-replies.md) |
| Sending down the chain, by reference | 5.6 | |
| Copies into the arena, with their checksums | 4.8 | |
| **The put path** | **11.3** | 3.1 for room, 1.7 for the look before evicting, 1.0 to stage, and 1.6 to publish |
| Lookups; releases; hints | 6.6; 2.8; 2.2 | Half is finding the object |

So the put path is a seventh of the threads' time, and two thirds of it is the store. The sessions and the chain take 4 µs on both nodes together, which bounds what a rewrite of them can gain.

## Passes over a value's bytes

| Pass | Needed |
|---|---|
| The writer copies it to its ring, and checksums it | Yes, since no client may write to the arena |
| The head copies it to the arena, and checksums it | Yes |
| The head sends it | There is none, if 128 KiB leave together |
| The tail's kernel copies it to a buffer that is in the cache | Yes |
| The tail streams it to the arena, and checksums it | One pass has to read it. Receiving straight into the arena [gained nothing](passes-over-bytes.md) |
| A node's kernel copies it for a reader | No, but [that gains 1 µs, and the stamp could not guard it](sends-by-reference.md) |

## Two instruments

`build/bench/roofline_pair` runs a head and its tail with no sockets. Under callgrind it counts each step's instructions. Two builds that share one core at one time agree on a step's median time to about 2%. On different cores they differed by 20%.

For the real cluster, the reverted commit "Try sending values by reference from 16 KiB, within one run" turns a change on in every other 50 ms, and `perf` samples are sorted by their time. With no change, the halves gave 86.0 and 85.8 µs. The halves' bytes differ by up to 8%, so a difference of 1 µs is near the noise.
Two whole clusters side by side, which had [served on quiet cores](the-nodes-turn.md#trials), differed by 15% in code that was the same in both.

## Each change

Instructions are for one put on both nodes, with values of up to 1,000 bytes. They began at 35,800.

| Change | Instructions | Time | Kept |
|---|--:|---|---|
| A put first takes free room, and looks at its partition only if it must evict. One in 16 did | -1,500 | The put path's µs within one run: 17.2 without, and 17.2 with | Yes. It saves a lock on each node |
| A pending write is built where it stays, fields are decoded without calls, and a seal is checked without calls | -4,300 together | With the row above and the next, 4%, 2%, 6% and 4% of all the steps in `roofline_pair` | Yes |
| Staging a put fetches the slot and record of the next | | 14.1 without, and 14.9 with | No |
| A run of hints fetches its objects together | | 1.9 and 1.3 | Yes |
| The same for lookups | | 6.0 and 5.6 | Yes |
| The same for releases | | 2.2 and 2.2 | Yes, since it is one line |
| A link uses the pages for its headers again, once all its requests are answered | | Sending: 24.5 and 24.3 | No |

The first row's look had been the first to touch the partition and its index. Without it, staging seems to take those misses: it rose from about 1.2 µs to 1.6, in separate runs.

What is left of the 30,000 is mostly promises that memcached does not make. The store checks an object's seal whenever it has lain in memory, keeps its keys in order for listings, evicts in one order across 32 shards, and frees into extents that any put can use.

## All together, on a quiet machine

These are 60 nodes on 32 idle Zen 3 cores, by reference at 100,000 objects a second, in µs for an object. "After" has the changes that were kept above, and [TCP's acknowledgements on replies](acknowledgements-ride-on-replies.md). By then most releases rode with the next request.

| | Before | After |
|---|---|---|
| The nodes' own code | 68, 69, 69, 70 | 68, 67, 67, 67 |
| Their kernel | 77, 76, 76, 76 | 76, 73, 77, 76 |
| All processes | 236, 235, 236, 236 | 235, 229, 236, 234 |
| `bench hot` on one node, millions of reads a second | 1.26, 1.31 | 1.41, 1.39 |

The last row was to check that fetching a run's objects together costs a warm node nothing. It gained 9% instead.

## Not built

| Option | Why not |
|---|---|
| One acknowledgement and one reply for a run of puts | A run's replies already leave in one send. Encoding and decoding them is about 1,000 instructions, or 0.3 µs, and the head must visit each put anyway. [Holding them back](the-last-copy-answers.md) saved no CPU time |
| A separate path for fresh names | It would skip only tests of fields that are already in the cache, and repeat the chain's rules |
| Passing a batch on sooner | A head already sends after each 256 KiB that it reads, and serves its other connections in between. Passing on parts of one value [gained nothing](the-last-copy-answers.md), and with the writer on the head's host it could save only one local copy |
| Pointers that skip ahead in the eviction queue | Walking it is one miss after another, but only 0.4 µs on each node. They would cost 4 bytes an object |

In timelines of nine batches, head and tail did take turns of about 256 KiB. But they shared one core in seven, since a socket wakes its reader on the sender's core unless another is idle. No core was idle then, so this says nothing of a quiet machine.

## Counted reads

With `reads=`, the threads took about 113 µs for an object where plain puts took about 95, in separate runs at 6,000 and 10,000 a second. Sending rose from 25 µs to 38, and counts and claims took 20 µs of our code on the two nodes, against 3 for releases. Nothing was evicted, which saved 4.

A count takes four messages where a release takes one, and wakes a node three times. That is the price of having it on every copy before a get returns, and only more counts in a message can lower it. So the goal of a tenth more than plain puts was missed.
Holding counts for 1 ms at the head would, by estimate, join 1.75 of them and cost a timer's wake-up, which cancels the gain. It was not tried.

Hints were the one waste. No copy can evict an object before its counts have come, so it now gets none. They had cost 3.2 µs for an object in the profile, and the change was not timed alone. The count itself marks the object as read.

## An idle node

The goal of 8 ms a second was missed. An idle node of the earlier build took 26 ms a second on this machine.

| Threads | ms | Wake-ups |
|---|--:|--:|
| Its share of etcd, and etcd's client | 13.1 | 399 |
| Membership, and its calls to peers | 7.2 | 142 |
| Timers | 3.9 | 58 |
| Control, mostly for pings | 1.7 | 52 |
| Handshakes and fetches | 0.6 | 21 |

The last row is gone, since a loop with no connections now sets no timer. The others go with the periods of failover and of leases. A ping passes through four threads on two nodes, so a new design of membership is where the rest can be saved.

## Wrong guesses

- "A sixth fewer instructions will save a sixth of the put path's time." The instructions that went were the cheap ones.
- "Fetching the next put's slot early will hide its miss." The likely reason is that the prefetch itself waits for a walk of the page tables. No hardware counters could be read.
- "Head and tail work one after the other, because the head takes a batch whole." It never did.
