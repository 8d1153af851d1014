# How a client sends and waits

## The problem

Requests left by four paths, and the client's had three layers of connection so that a host agent could carry many nodes on one.
A profile of the writers in `bench relay`, on 30 nodes over TCP, had 29% in `sendmsg`, 28% in the rest of the kernel (polling and switching among it), 9% in `recv`, 7% in checksums and 27% in our code and the C library.
The costliest function of ours was finding a key's head, which chased four pointers.

All figures are from four Zen 5 cores of a machine that was busy with builds. Counts can be trusted. Times drifted by 30% between runs.

## What was kept

| Change | Before | After |
|---|---|---|
| A wide batch sleeps on its last request's sockets, and then reads all that has come | 13.1, 13.6, 13.8 sleeps for 64 puts on 30 nodes | 3.5, 3.3, 3.3, with the tail's answers |
| Idle connections are probed together | One empty `recv` for each node | One `ppoll` |
| A pool's last connection is an atomic pointer | Two locks for each node | One lock for the call |
| A turn's time serves all its requests | Two or three clock readings for each key | 10 for 512 keys on 4 nodes |
| Cancellable writes are listed by hash | Up to four allocations for each key | None for each key. That batch makes 24 |
| A table of 8 bytes for each partition, prefetched | 3% of a writer | Not measured alone |

Together they took a Python writer's CPU for 64 puts of 12 KiB from 1,597, 1,568 and 1,603 µs to 1,138, 1,192 and 1,327. The batch's time did not change, since its nodes had three cores.
Under `bench relay` at 5,000 a second no change showed through the noise: clients took 114, 118 and 127 µs for each object before, and 119, 108 and 120 after. Readers are three quarters of that.

Sleeping on one socket leaves the others unread for up to 5 ms. So it is done only with more than eight nodes, three or more awaited, and nothing left to send or dial.

## The tail's answer

A put has an entry in the completion table of its head's connection, and a twin in the tail's. Either reply ends both.

- Ids rise, and index the table by their low bits. A free list with a few bits of generation would reuse an id within a fraction of a second, and both nodes may answer one request.
- A call that gives up ends the twin, and the head may then never answer. Its entries once stayed for ever, and made the connection look full and silent. Now one ping replaces them. Merely forgetting them would not do, since an empty table means that the node has received all that was sent.
- No call waits to dial a tail. The janitor dials one that four calls have gone without.
- A client that is cut off from the tail alone hears nothing. Retrying after 200 ms of silence would reset connections whenever a cluster is overloaded. It pings the tail instead, and retries only if that takes a second. A client whose timeout is under 2.4 s is always answered by the head.

## The host agent

It was removed. At 10,000 puts a second on 30 nodes, in turn:

| | CPU for each object, µs | Median put, ms |
|---|---|---|
| With the agent | 325, 334, 352 | 7.0, 5.6, 10.2 |
| Without | 345, 313, 380 | 5.8, 4.3, 8.7 |

That agrees with [earlier trials](agent.md) on one machine. It did gain 9% on 60 small machines behind a tunnel, and that trial was not repeated. It also spared a restarted node some handshakes.
Against that, the tail cannot answer through it without more protocol, and it needed a second kind of connection and three routes.

## The order of sending

Each batch had 31 values of about 12 KiB and one of 2 MiB, on 16 nodes. The orders took turns, batch by batch. The trial is in the commit "Carry membership calls on the common connections, type replies, and try two orders of sending".

| Order | Tenth percentile, µs | Median |
|---|---|---|
| As the keys come | 2,495, 2,563, 2,276 | 4,109, 4,426, 3,589 |
| The largest part first | 2,526, 2,539, 2,141 | 4,016, 4,655, 3,569 |
| That, and up to 4 MiB of it before the next part | 2,685, 2,677, 2,319 | 4,180, 4,895, 3,714 |

I expected the last to win, and dropped it. The second is level here, where the nodes have no spare core. It stays because it lets the longest copy begin first, and still has to be timed on a larger machine.

## Not done

`PeerCaller` now uses the client's connections. The links between nodes do not: they run on the node's own loop. Most replies are still an `Outcome`, whose `version` has several meanings.
