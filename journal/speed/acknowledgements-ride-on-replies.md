# TCP's acknowledgements ride on replies

**A node sent a bare acknowledgement for nearly every read call. It no longer does, which saves a packet for each call, and 1 to 2 µs of a node's time for each object.**

## The problem

In [a profile of the nodes](the-put-path.md), `recv` spent 3.9 µs for each object in *sending*. The sockets' own counts showed why: nodes had sent readers 23,900 packets with no data, for 49,300 that came in. About half of those were releases, and half lookups.

A release has no reply, so its acknowledgement is delayed. When a second small message comes, Linux acknowledges both as soon as the program has emptied the socket. That message is the next lookup, whose reply follows microseconds later and would have carried it.
[An earlier trial](where-a-batch-waits.md) of delayed acknowledgements had found nothing. The rule applies even when they are delayed.

## The design

After a small message that got no reply, the node reads the next with `MSG_PEEK`, and drops it from the socket once it has sent the reply. The socket is not empty meanwhile, so the kernel waits. That costs one more system call, only where it saves a packet, and after the reply has left.
The bytes are also dropped if there is no reply, before the next read, and before a close, which would otherwise be a reset. TLS connections are as before.

| Option | Why not |
|---|---|
| Always peek | A system call more for every turn |
| Leave the bytes until the next read, with `SO_PEEK_OFF` | It needs Linux 6.9, and edge-triggered waits |
| Reply to releases | That is the same packet, and it wakes the reader |

## Figures

A model turned the change on in every other 50 ms of one run, on 8 hosts and four cores of a busy machine. Cells are the control threads' µs for an object, without it and with it.

| Run | Receiving | Sending | Gain |
|---|---|---|--:|
| By reference | 11.4, 8.0 | 23.6, 25.7 | 1.3 |
| Again | 11.0, 8.9 | 28.4, 29.9 | 0.6 |
| Named keys | 16.1, 11.1 | 34.2, 37.4 | 1.8 |

Readers' time did not change beyond the noise. In `TcpChannel`'s test, 400 calls drew 401 bare acknowledgements without it, and draw under half as many with it.
These runs were before [releases rode with the next request](releases-ride-for-a-millisecond.md), which removes the same packet for a busy reader. This one also serves readers that pause. It should gain more where a packet costs more, as through a tunnel, but that was not measured.

## Wrong guess

"The 3.9 µs will all go." Over half of it was the reader's kernel taking in the acknowledgement, which on loopback now happens within the reply's send.
