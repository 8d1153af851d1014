# Counting the reads of a `reads=k` object

All figures here are from a shared 32-core machine that other builds and tests kept 40% to 100% busy.
Counts of messages are steady there. CPU times are not: the same run varies by a third.

## The problem

The head counted every read, as an operation of the chain. A read at the second copy cost a hint, a request to
the head, a remove down the chain and two answers. That had three faults.

| Fault | How we knew, at `dfb6289` |
|---|---|
| A client got a value again after its own last read, since the count was still on its way | `AClientSeesTheEffectOfItsOwnReadsAtOnce` fails in its first round |
| Objects whose readers never release stayed for ever after clean restarts | 9 to 26 KB stayed in four runs of `LeasesThatAreNeverReleased…`, of 5-byte values |
| It cost 23% more than a plain put | An earlier measurement of `relay` with `reads` |

## Where a read is counted

Only the last of these was built.

| Design | Why not |
|---|---|
| Wait for the head to count the read | A round trip in every get |
| Only the head leases such objects | A client cannot know before it asks, so it must ask the head for everything or be redirected. It loses its local copy and the spreading of hot keys, and a dead head needs a second path anyway |
| The client remembers what it has consumed | It cannot know that its read was the last, if others read too |
| **Each copy counts what it serves, and tells the others** (`080796b`) | Chosen |

The insight was that freeing need not be a write. A copy drops a consumed value exactly as it evicts one, and the
rules for a miss already make an eviction last. So the count operation went, with its log entries, fence, retries and
queue. Counts add up in any order, and are sent at most once.

A client keeps to one copy of a key, and its release precedes its next lookup there. That copy then says `Absent`, and the
miss goes on to the other copy, which may not have heard yet. It cannot tell "consumed there" from "put since".
So it says `Busy` and asks the first copy, with the audit's question. A copy in sync has had every value that another has
published, so if it lacks a `reads` object, that object is finished. The read then starts again, and misses or hits.

[replication.md](replication.md) had rejected counting by hints, because one that crosses a fill counts twice and frees an
object early. A hint to a joiner is now capped at its sender's total, as hints of leases already were.

## The leak

Our first test did not fail on the old code. It read each object just after its put, and the leak needs a read
*during the object's fill*: the hint passes the fill and finds no object, and the copy that knew then restarts. With readers
40,000 objects behind, every run failed. 

| Change | Runs that still needed the audit, or leaked |
|---|---|
| A fill that is acknowledged sends the reads since it left. An old copy says what is spent before it is checked or erased | 4 of 6, one of them for good |
| A hint that says "all k granted" is believed outright, and the filler passes it on to its joiner. Since removed: see below | 4 of 16, all without segments |
| A fill that is sent again raises the counts of a value that is held already (`2d7b1f0`) | None of 20 took over 10 s |

We guessed that the rest were hints dropped as a process stopped. A trace showed otherwise: a fill landed, its term ended
before the answer, and the second fill found the value there and changed nothing.

The second change was worse than useless. We had called "all k granted" final, but a lease that is released unread comes off the count, and its
two hints can pass each other on different links. About 1% of such objects became evictable with a read left, with no fault at all. A test of
cancelled gets under eviction found it. The simulator did not, since it checks only that k leases were granted before an eviction. Hints
between copies in sync are now plain sums again, which no order can upset. A copy that has moved away now tells the chain of such a release too.

Taking it out uncovered a leak that it had hidden, in 2 of 13 runs with `reads=2`. The hint of the second lease passed the word that follows a fill,
whose cap then dropped the first lease. A joiner now hears only from its filler, which holds back the leases granted during a value's fill and sends
their sum afterwards, with no cap. In 27 runs without segments, none needed the audit.

What remains is the case of [late-and-lost.md](late-and-lost.md#why-a-grant-still-does-not-wait): a machine grants a lease, is
lost for good before any other hears, and takes the release with it. Its readers now [report it](#a-lost-machine).

Conditional puts, removes and listings ask the head, which may be 2 ms behind the copy that served a read. So for a key that the client has lately
read under `reads`, they first look it up, and the miss brings the other copies into line. Other keys pay nothing.

## When the client must ask another copy

Keeping to one copy was not enough. The chaos test's rule `own-reads` caught a second hit on a `reads=1` key during a rebalancing.
We guessed that the counting copy had left the chain. So we traced every lookup that hit twice, with 12 threads on 6 nodes and 3 copies,
through four rolling restarts. In none of the 52 cases had it left. A retry had turned to another copy, inside the 2 ms that a hint waits:

| The answer before the second hit | Cases | Why the client turned |
|---|--:|---|
| `Absent` | 33 | It came from a newer term than the client's map, which counts as a failure |
| `Busy` | 10 | The counting copy said so four times, as when it holds a miss back during a repair |
| `WrongNode` | 9 | A copy was stopping, or its map was not the client's |

Only the last of these options was built.

| Option | Why not |
|---|---|
| A leaving copy waits until its counts are acknowledged | It would have mended none of the 52 |
| Keep to the counting copy through every retry | It must still be given up when it is leaving or silent, and then the release may never arrive |
| The client skips the lookup of a key that it has consumed | The key may have been put again |
| The client sends its count, and the copy raises its own to that | The hint comes later and adds the same read again, which frees the object early |
| **The client names the version that has had its last read** | Chosen. That is a final fact, so it may arrive twice, by any way and in any order |

The first table of this page says that a client cannot know that its read was the last. It can, if each grant says how many reads are left.
The client keeps the lowest such number, and takes 1 off just before it sends a verified release. No grant can have counted that read yet, so the number
is never too low. At 0 it puts the version in its lookups, and a copy that still has it frees it and tells the others. That costs 4 bytes in a grant and 8
in a lookup, and no message. Writes and listings get it from the lookup that they already make, and the agent passes it on unread.

The same run, with the same build and only that field switched on, had no second hit.
`AClientSeesItsOwnLastReadThoughTheCopyThatServedItCannotBeAsked` freezes the counting copy before the release, and fails without it.

The simulator then failed seed 74, where a release was lost with its node and the client's word freed the object. That is what the promise says,
but the checker knew only of releases that a node had taken. It now takes the client's word too, and fails a run in which that word
comes before the programs have finished k whole reads.

That left overlapping reads, which [names](#names-for-the-last-reads) have since covered.

## When hints leave

`b3e1874` has every variant behind a switch, and `f0b996f` keeps one. These are TCP messages for each object of `relay` on 8
nodes, at 6,000 puts a second, in a network namespace of its own. Half of the objects are read twice. Each range is of two or three runs.

| Objects | Word of a lease | Word of a read | Messages |
|---|---|---|--:|
| Plain | Waits only on a link that has lately carried a write (before) | | 6.3–6.7 |
| Plain | **Waits on any link** | | 6.2–6.4 |
| `reads` | At once | At once | 9.2–9.3 |
| `reads` | Corked | At once | 7.9 |
| `reads` | Corked | Within 1 ms | 7.7 |
| `reads` | **Corked** | **Within 2 ms** | 7.2–7.5 |
| `reads` | Waits in the process | Within 2 ms | 6.9–7.6 |

- **Corking** writes the hint with `MSG_MORE` before the grant leaves. That is a system call, but no packet and no wake-up, and the
  kernel sends it even if the process is killed. Waiting in the process was no better by this count, and a crash would
  leak every object that was leased in its last 100 ms.
- **2 ms** is what P2's 5 ms leaves, with timers that count in milliseconds. At this low rate a link is mostly idle that
  long, so most reads still cost one message, and `reads` costs about 17% more than a plain put.
- **Waiting 50 ms** brought `reads` down to a plain put's count in one run. It could keep P2 by waiting only while the peer has
  room to spare. But another client would then get a consumed value for 50 ms, so it was not built.

On 60 nodes in closed loop, with the chosen rules, three alternating pairs gave:

| | Messages | Nodes' CPU, µs | All CPU, µs |
|---|--:|--:|--:|
| Plain | 5.8, 5.4, 5.2 | 183, 232, 179 | 268, 337, 274 |
| `reads` | 5.7, 5.9, 5.6 | 222, 279, 223 | 318, 388, 321 |

So `reads` is within 10% in messages, but still costs 15% to 19% more CPU. **The aim of 10% was missed.** On 12 nodes it made 5.0 sends for
each object against 2.6, since a corked hint is still a system call. Leaving those in the process would save about 1.4 of them, at the price of the leak above.

## Acknowledgements

We expected to need one acknowledgement for a run of writes. Those of one turn already share a packet, and in a profile of
six loaded nodes making and taking them all was under 1% of the nodes' CPU. So each write still has its own.

## Finding a pending write, and the idle tick

Lookups, puts and acknowledgements scanned their partition's pending writes. Each shard now indexes them by key and by request.
Its gain was not measured: the lists are short unless a copy is slow, which is when the scan hurt.

The timer locked and looked at all 4,096 partitions every 20 ms. It now visits those that have work. On an idle node of
four, its thread went from 9.1 to 3.5 ms of CPU a second. Most of the rest is waking up.

Splitting `Chain` and `Session` did not shorten them. With the new claims on room, the two folders went from 3,988 lines to about 4,700,
mostly in headers and in a message for each operation.

## The client's count must err upwards

The first version (`961d1e4`) took one off the client's latest count at each release. An independent check found that this lost data with no fault: a lease that was released by its token, and
again later, was taken off twice if another grant had come between, and the client then had the object freed a read early. It hit 401 of 6,393 values in random mixes of calls.
Mending that one path would have left forks, which can repeat a release too. A release now counts down from the count at its own grant, which cannot include its read. The cost is that
two leases of one client that overlap count as one, and then only the copy that served them knows.

## Names for the last reads

Counting down fails when reads overlap. Two leases on a `reads=2` object each find 2 left, so neither holder knows that it had the
last. If it then asks a copy that has heard of one read, that copy cannot tell whether it was this client's. Only the last row was built (`275a0ff`).

| Option | Why not |
|---|---|
| The other copy says `Busy`, and asks the one that served the read | That one is silent, or it would have been asked. A rightful second read would wait out a failover |
| The client's word adds to the count, and the hint is then skipped | A copy that has restarted or forgotten adds it twice, and frees the object early |
| Each read has an id, and k distinct ids free the object | Sound, but a copy must remember every read for the object's life, through fills and restarts |
| **An id, and the reads that were left at its grant** | Chosen |

Take any set of leases. None of them was among the reads that had been counted when the first was granted. So n leases that
each found at most n left leave none, and nobody needs to know which came first. A set of one is the old countdown, which went.
Names never change a count. They only prove a final fact, so they may be repeated or forgotten. A node keeps those of partly read objects in memory, and
passes them on with hints and after fills. They cost 5 bytes in a release and 10 in a hint, and no message. A `reads=1` object
is never entered. Only the last 64 reads have names, which bounds a lookup.

## A lost machine

[The proof](late-and-lost.md#why-a-grant-still-does-not-wait) that a lost granter must leak forgot a witness: the reader. A client keeps its last
4 s of named leases for each node, and reports them when the map shows that node down. Verified ones can free the object, and
others only make it evictable. An idle client would never see that map, so it pings once, 10 s after its last such lease. One that exits reports
what a silent node has not confirmed.

**What cannot be fixed** is a reader that is lost with the machine. No survivor can tell that from a reader that died just before it
asked, and then the object must stay. One more case could be fixed and is not: the lost lease is reported, and another reader of the same
object never releases. That lease has no name at the copies, and naming every grant would cost each read an insertion.

## Three copies still leaked

The test of leaks had three nodes, two copies and at most two reads. Five nodes, three copies and `reads=3` left objects kept for ever in every rolling
restart without segments. Each run had 30,000 to 60,000 objects, leased three times within milliseconds and never released.

| Build | Objects left, in each run |
|---|---|
| Before | 7, 3, 2, 2 |
| No hint stays corked within 2 s of a new map | 1, 1, 1, 0 |
| The same, with no reports from the client, and slowed by a trace | 4, 0, 11, 1 |
| Hints for a joiner wait at neither hop (`5c5b1bd`), with no reports | 0, 0, 0, 0 |
| The same, with reports | 0, 1, 0 |

We guessed at a corked hint that outlasts the copy which should pass it on, and fixed that first. The trace then showed another cause in all five
objects that we read. As a joiner comes into sync, a direct hint passes those that are still going by its filler, and their cap then drops them.
The copies that knew better left before the audit came round. **The race is narrowed and not closed**: a thread that stalls for 2 ms at that instant still loses it.
Leaving off the cap once a fill has finished only moves the boundary, and a mistake there would free objects early, so it was not built.

## Ctrl-C as a get returns

The interpreter runs signal handlers after a call has returned and before its result is stored. We had called that a fraction of a microsecond that
no library can close. A timer that steers itself to that instant lost reads within a second, and `tensors.get(c, key, **options)` lost one in six.

| Option | Why not |
|---|---|
| A Python wrapper that counts through an attribute, after which nothing is checked | Sound only where the interpreter inlines the wrapper: not in 3.10, or through `**options` |
| See whether anything still refers to the value | Empty bytes and small integers are shared |
| **See where the calling frame is when the pending call runs** | Chosen |

Pending calls run straight after the handlers. A frame that is still at its call has the value, and one that has left a call instruction was unwound.
A handler in Python runs the pending call too soon, and is known by its argument, the interrupted frame. `tensors.get` is wrapped in native code, so
the same holds for its own return. None was lost in 69,000 steered signals, over two handlers and four ways to call. Only Python 3.11 was run.
