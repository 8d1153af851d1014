# One round trip for a batch

**Values come with their grants up to 4 MiB for each node if the network's round trip is long, and still only up to 512 KiB if it is short.**

## The problem

On [separate machines](polling-on-separate-machines.md), a read call had 900 KB from one or two pairs, and readers were in a call for 85% of the time. Once one node's part passed 512 KiB, none of it came with the grants.
The call then took three round trips: the lookups, the bytes, and the stamps. Each took 3 ms when idle, and over 30 ms under load.

The readers' largest entry in the kernel was the clearing of fresh pages. On loopback a reply arrives whole, and on a network it does not.
Such a reply was gathered in a new string, copied into new memory to be kept, and only then copied to the caller.

## The trade-off

The first form carried up to 4 MiB always. On loopback that was worse. These runs had 4 hosts and calls of 1.5 MB, on four cores of a busy machine, and a model ran them in turn.

| For each object | Up to 512 KiB | Up to 4 MiB |
|---|---|---|
| Messages | 1.6, 1.6, 1.5 | 1.5, 1.4, 1.4 |
| Readers' CPU µs | 31, 30, 32 | 33, 38, 35 |
| Nodes' | 78, 79, 84 | 89, 94, 90 |
| A call, ms | 2.2, 2.7, 3.1 | 2.5, 3.7, 3.3 |

A fetch is sent by reference, and lands in the caller's buffer. A value that comes with its grant is copied once more at each end, which takes about 0.5 ms for each MiB here. So it pays only where two round trips take longer than that.
It was no better for calls that are spread over 60 quiet nodes: 239 and 246 µs for an object against 236 and 238, and a tenth less in the closed loop.

## The design

- The limit for a node is 512 KiB, and 4 KiB more for each µs of the round trip. That is the kernel's figure at the end of the handshake. The waits of recent calls would not do, since a larger reply lengthens them, and so would justify itself.
- It is also at most 2 MiB, and 64 KiB for each further key. If the last call's values had a mean of over 256 KiB, the 2 MiB are 512 KiB. So uniformly large values are still fetched, and never held twice.
- A call of over 128 keys keeps the old limit. So does a client with a job's secret, for which the node copies everything.
- A reply that comes in parts is received into a block of its own, and its value stays there. A thread keeps up to 16 MiB of such blocks for its next calls.

On twelve separate machines, a read call then took 53 ms, where it had taken 118. That build had other changes too, and this one was not timed alone. The kernel at hand cannot add delay to a link, so `ClientCosts` pretends that the round trip is 2 ms, and holds a batch of 3 MB to one send and no fresh memory.

A link whose round trip is short at the handshake, and long only under load, keeps the low limit. The kernel's running figure would not do, since it includes the node's own delays and the late acknowledgements of releases. To time the fetch of stamps would, and was not built.

## Not built

| Option | Why not |
|---|---|
| All grants first, and then the values straight into the caller's buffers | The buffers are known only once every node has answered. The bytes would wait in the socket meanwhile, ahead of other tasks' replies |
| No second fetch for the stamps | Bytes that are sent by reference are read late, so a stamp that is read with them proves nothing |
