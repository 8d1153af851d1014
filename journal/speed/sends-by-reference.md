# Small values are still copied for readers

**Sending values by reference from 16 KiB saved a node at most 1.5 to 3 µs for an object, and all processes together nothing that showed. The stamp could not guard those bytes, so it was not kept.**

## The problem

A value that comes with its grant is copied by the node's kernel, into pages that it first clears. That is 5 µs of the nodes' 80 for an object. [A study](a-pair-at-its-limit.md) sent such values by reference, and saved 1.8% to 4% of all CPU time on 60 nodes.
But the kernel then reads the bytes late, and the study copied the stamp first. The design's rule is that a read is right by its stamp, whatever the clocks do.

## What the stamp would need

The bytes are read when the reader receives them, if it is on the same machine. Otherwise they are read by the network card, again for each retransmission. To know that they had not been reused by then, the reader needs something that was read later still, or else the node must keep them until the reader has them.

| Design | What is wrong with it |
|---|---|
| The lease and the reader's deadline alone | If a clock jumps past the skew bound, only the checksum is left |
| The stamp goes by reference too, behind the bytes | It is read last on one machine. But a lost packet is read again after the stamp has arrived, and a kernel that is short of memory may copy the stamp early |
| The node sends the stamp once TCP has acknowledged the bytes | On one machine that comes before they are read |
| The reader asks for the stamp afterwards | Fetches over 128 KiB do that. A round trip costs more than copying 100 KiB |
| The node keeps the bytes until the reader says that it has them | A paused reader holds them past its lease, which breaks P3. Closing the connection does not take them back from its socket |
| At the lease's end, the node swaps in fresh pages | Objects share pages, and a huge page that has references cannot be split |

The second row with a reset of the connection before any reuse would close all but the last gap. It needs the store to ask the control threads before it frees an object whose lease has expired. So the gain was measured first.

## The bound

The trial is the reverted commit "Try sending values by reference from 16 KiB, within one run". It guards nothing, and it spares the calls that resize the pipe and block signals. A model turned it on in every other 50 ms, on 8 hosts and four cores of a busy machine.
Cells are µs for an object, without it and with it.

| | Nodes' sends | Readers | Writers, which show the halves' luck in bytes | All |
|---|---|---|---|---|
| To readers and down the chain, by reference | 24.6, 21.7 | 89.2, 89.3 | 19.7, 17.9 | 209, 204 |
| The same, with named keys | 26.8, 25.3 | 95.0, 96.6 | 14.9, 15.0 | 219, 221 |
| Down the chain only, with named keys | 31.9, 31.0 | 116.7, 114.7 | 16.2, 15.4 | 265, 260 |

In the first and last rows the second half had fewer bytes, which explains most of their totals. The reader's copy now comes from cold memory, and seems to take back what the node saves. Each row is one run.

Down the chain it would be safe, since a value stays staged until it is answered. But a batch already goes by reference there, and single values gained nothing.
A real network card reads the pages itself, so the trial is worth repeating on one.

## Wrong guess

"The study gained up to 19%, so this is the largest step left." That was the rate of a pair whose tail was the one full core. It moves work from the node to its readers.
