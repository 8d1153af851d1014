# Many calls on a connection

## The problem

At `dfb6289` a call took a connection to each of its nodes and had it to itself. Four things followed.

- 1,024 asyncio waits needed 1,024 threads and as many descriptors.
- The only way to stop waiting for a reply was to close the connection. So a read could not turn to another copy quickly: it waited
  1 s, and a node that ran a tenth of the time cut batch reads to 9% of their rate.
- Nothing could be shared between a host's clients, since a reply was matched to its request by position.
- The background thread did one node's chores at a time, and had rules for which node to try first and when to give way.

## Options

| Option | Verdict |
|---|---|
| Rewrite get, put, listing and mirrors as state machines with no I/O | Dropped on paper. It is 4,400 lines of straight-line code whose corner cases took several rounds of fault tests to find |
| One I/O thread for each client, to which callers hand their requests | Dropped on paper. A get by shared memory takes 4 µs, and two hand-overs take ten times that |
| One connection for each node, shared by all threads, with the waiters taking turns to read it | Dropped on paper. Threads would copy values under one lock, and wake each other for replies |
| **A thread borrows connections, and all the calls on that thread share them. A call that waits on an executor gives way on its own stack** | Built, at `b3b6f0f` |

The last keeps the blocking style, and the hot path has no new lock. All waiting goes through `Reactor::wait`, which polls on a plain
thread and switches stacks on a task. The same table of requests lets one connection carry many calls to one node, or one call to many
nodes through the [agent](agent.md). What it does not give is sharing between threads: 100 threads that each block in a call still have 100 connections.

Fibers are glibc's `makecontext`, not Boost.Context. Its switch makes a system call for the signal mask, which is small beside a TCP
round trip, and it needs no library in the wheel.

## What it changed

| | Before | After |
|---|---|---|
| Descriptors for 1,024 asyncio waits | Over 1,024 | Under 100 |
| asyncio gets by TCP from 256 tasks, on a busy machine | 7,000/s | 43,000/s |
| A cancelled wait ends after | 83 ms | 0.6 ms |
| A 4 KiB get by shared memory, p50 of three runs | 4.0, 3.9, 4.6 µs | 4.5, 4.2, 4.7 µs |
| A lookup leaves a slow copy after | 1 s | 10 ms |

## Links between nodes

Each control thread has its own link to each partner. With 40 partners that was 3,600 sockets on a large node. With [four](../cluster/placement.md#few-partners), 32 threads have 128, and as many again while they send large values.

`4528c0c` tried one link for each partner, owned by one thread, to which the others hand their frames. These are two nodes of 8 threads by TCP, in the closed loop on 16 cores of a busy machine.

| | Thousands relayed a second | Messages for each object | Switches | CPU µs |
|---|---|---|---|---|
| Each thread's own links | 89, 112, 85 | 2.4 | 0.7 | 109 to 159 |
| One link | 59, 67, 64 | 2.7 to 2.8 | 1.0 to 1.2 | 181 to 197 |

It shared no more packets, since a thread that is woken sends at once. Each put changed threads twice more, and one thread at the far end stored every second copy. So the links stay as they are.

Nodes and clients share the channel, its output queue, the frames, the handshake and the check for a cut link. They do not share a loop. A node's loop owns its connections and calls handlers, while
a client's reactor borrows connections for as long as its caller waits. One loop for both would mean the hand-over that was dropped above.

## Giving a request up

A flow says what its requests do. One with a lasting effect still resets the connection, because a put that ended in `Unavailable` must not be sent
on by the kernel, and a reservation is tied to its connection. The other calls on it then retry. A lookup is only forgotten, and its grant is released when it comes.

**Hedging.** The first request is abandoned rather than raced, which needs no second state for a key. The danger is a cluster that is slow all over, where
every request would be sent twice. So the wait is four times a moving peak of the client's own rounds, a key moves only once, and the last sound copy is given 1 s.

**A wrong guess.** A client sees its own counted reads because it asks the copy that counted them. I first remembered that in a table of 4,096
slots. A batch of 1,024 keys overwrites an eighth of its own entries there, and each of those could be read twice if its node stalled for 10 ms. It is now an exact map of the last few seconds.

That copy used to get four tries for every key that it said was busy. For a hot key that is overwritten, the head is often busy and the tail never is, so
only keys in that map now stay.

## The pings

| Ping | What it was for | Now |
|---|---|---|
| Before a put, after 2 s without one | The node's ticks, for the write's floor | The handshake gives them, and the client adds the time since, less 1 s and 0.2% |
| 1.5 s after a release | To learn that it had arrived | It is remembered until any later reply, and sent again if the connection is found closed |

An estimated floor can be too high, if the client's clock jumps. The node refuses it, which is harmless, unless that attempt is delayed and its retry has a
lower floor: the retry's fence would then not stop it. So a retry never uses a lower floor on the same process.

## Polling

Polling with `sched_yield` cost more than it saved on a full machine. On 60 nodes and 32 cores, switching it off took direct clients from 84,000 to 99,000 objects a
second, and clients of the agent from 84,000 to 94,000, with 2.6 switches for each object in place of 5.6 (one run each). The old rule stopped
yielding only beside programs that kept a whole time slice.

My first rule stopped polling whenever one offer was taken for 15 µs. On an idle machine that raised a TCP get's p99 from 60 µs to 100 and 270, since an interrupt
looks the same. It now takes eight such offers that successful polls have not made up for. On 15 nodes and 8 cores that is within 6% of never polling
(31.6, 34.2 and 39.6 thousand, against 33.3, 36.3 and 41.9), and an idle get's p99 is as it was.

That rule harmed both one node and the tail of 60, and [was replaced](one-node.md#polling).

## Late grants

A lookup that is given up may still be granted, and the grant can be released only if its connection is still there. Three things closed it too soon, and each left memory leased until the TTL:

- A connection was reset after a second of silence, so that a cut would heal sooner. That now takes bytes which the node's kernel has not acknowledged, or 8 s.
- Giving up a request for the map reset it, as if that were a write. This failed the test of slow copies in half of its runs. I blamed the machine's load at first, and was wrong.
- The agent dropped grants for a client that had gone. It now releases them.

## A cancelled write lost another call's grant

The [fault check](../testing/chaos.md) found one `reads=k` object evicted with a read left, with no fault. Giving up a write resets its connection, so that it cannot land late. Under asyncio
a lookup shared that connection, so its grant was never read or released, and its expiry counted as a read. With a `remove` cancelled beside each `get`, 135 of 2,000 objects were lost.

| Option | Why not |
|---|---|
| Read the outstanding grants before the reset | It holds up every task on the thread for as long as the node is slow, or else it only makes the loss rarer |
| Put off the reset until no grant is due | A write that was given up in mid-value leaves a stream that cannot go on |
| **Tasks' writes and lookups take different connections** | Chosen. An asyncio client that does both at once has one more connection to a node |
| The same for every caller | A thread whose lookup was hedged would dial the slow node again for its next put, and so would 3,000 others |

None of the others was built for a client's own connections. Without the rule, its test sees 316 grants for 300 leases.

For the agent's connection, which carries only whole requests, I first put off the reset (4bad40c). The next check lost 160 of 2,400 objects with that, once the cancelled puts were more than
the agent's ring holds. Those connections now follow the same rule, and the special case is gone.

A grant can still be lost when a connection breaks, or when a plain thread gives up a write to a node that still owes it the grant of a lookup that it had passed over.
Its object can then be evicted one read early, as when a reader crashes.
