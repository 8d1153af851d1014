# Counts on a loaded link

**A counted read takes three round trips where a plain one takes one, and on a loaded network that is its cost. Keeping counts apart from puts on the way down the chain gained nothing clear.**

## The problem

On 12 separate machines, `relay` by reference with `reads=` ran at 0.67 of plain puts. A read call took 179 ms against 53, and a round trip under load took 30 to 50 ms.

The lookup is one round trip. The count is two, since it goes from the reader to the head, on to the tail, and back by the same way. That explains 160 of the 179 ms.
One suspect for the rest was the link to the tail. A count shares it with puts until 1 MiB of them is unanswered, which is 1 ms at 10 Gbit/s but 28 ms at 300 Mbit/s.

## Trials

A model ran `bench/hosts.sh` with 4 hosts and links of 300 Mbit/s, with 8 writers and 8 readers on each. The variants ran at the same time with one seed, on four cores of a busy machine, three times. Nothing was wrong, failed or lost.

| Counts take their own link | Read p50 at 230 puts a second, ms | Closed loop: puts a second of a host | Its read p99, s |
|---|---|---|---|
| Past 1 MiB, as before | 37, 27, 14 | 394, 314, 325 | 4.3, 5.0, 5.2 |
| Past 16 KiB | 41, 25, 13 | 389, 335, 331 | 3.3, 4.8, 4.2 |
| The same, and with Reno in place of BBR, whose window might be too small | 46, 28, 12 | 417, 304, 346 | 6.2, 5.2, 5.4 |

The likely reason is that all of a host's connections share one queue here, as they do in the machines' tunnel, and a count waits in that on any connection.
The second row is the reverted commit "Let counts pass any put that is in flight". It should gain where each flow has a queue of its own, as with `fq_codel`, which was not tried. It costs most threads a third connection to each peer.

A profile of the nodes at 600 Mbit/s was flat, with `reads=` at 0.57 of plain puts. No function grew with the number of counts in flight.
But the first node's `fetched_bytes` were 60% of the bytes put, against 22%. Readers that are behind make larger calls, and with `reads=` those all go to heads. So more values seem to miss [the one round trip](one-round-trip-for-a-batch.md), and then take three.

## What could remove a round trip

None of these was built.

| Design | Round trips for a count | What it needs |
|---|--:|---|
| The head answers at once, and tells the tail afterwards | 1 | Nothing, but a head that dies then gives a read out twice |
| The tail answers the reader | 1.5 | A connection from each reader to each tail. For puts, [this was undone](the-last-copy-answers.md) |
| The reader sends its count to both copies, and is done if both take it, as in CURP | 1 | The tail takes no more counts than the object has reads left, and the chain settles any dispute. A new head must adopt what it has taken |

The last is the same idea as a writer that sends both copies, and should be designed with it.
