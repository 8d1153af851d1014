# Pacing repair by the wait that it adds

Repair [had a least rate](big-nodes.md#repair-from-one-source) of 512 MiB/s for each sender, and up to 40 MiB in flight. On a link of 300 Mbit/s that is a queue of over a second from each, and [calls timed out](../testing/moves-under-load.md#with-backlogs-calls-still-fail).
A model replaced it with a window for each receiver, which follows the delay of repair's own answers.

## The signal

| Option | Outcome |
|---|---|
| Clients' own waits, against a fixed limit | Not built. A busy machine is over any limit with no repair at all, and repair would then stay at its floor |
| The time until a round's last answer | Tried earlier. Busy cores delay every answer, so the rate never rose |
| **The time from a burst's first answer to its last, or half of what its first took over the quickest so far** | The first part is what this sender adds, and a late wake-up mostly cancels in it. The second is the queue that all the senders share |
| A budget that the editor shares out | Not built. It needs edits, which are the other half of the problem, and it cannot know which link is the narrow one |

The window is for each receiver, since one slow machine would otherwise take up all of a sender's. It rises by at most half in a round, and falls by at most half.

## The floor

A fixed floor is too much for a slow link, and too little for 400 GB. So a partition is sent at no less than a quarter of the rate at which clients use it on the sender.
That grows with the hardware, and many senders to one receiver add up to no more than a quarter of that receiver's own share. A small fixed floor, four times as high where a copy is missing, covers partitions that nobody uses.

## Figures

In the unit tests' model of a link, an idle one is over 88% full at 37 MB/s to 6 GB/s, and a busy one half full. Twelve and sixty senders with an aim of 4 ms queue 26 and 29 ms at one receiver. **So the shared budget bounds the queue, but at several times the aim.**

Single runs of `python -m bench.faults`, on 4 cores of a machine with a load average of 70:

| | Copied | Put p99, ms: before, meanwhile |
|---|--:|--:|
| `repair-idle` | 2.2 GB in 2.3 s | 2.5, 13 |
| `repair-busy` | 2.2 GB in 3.5 s | 6.8, 26 |

The old pace was not run beside these, and nothing was run on a real link. [Why a move makes calls slow](why-moves-are-slow.md#under-load) has the runs with `--mbit 300`.

## What it does not do

- A value is sent whole, so one that is larger than the window still fills the link while it lasts.
- Copies that a node is sent count as its clients' traffic, so a node that both sends and receives yields as if it were busy.
- A sender that starts behind a standing queue takes that queue for the link's own delay, until it has once seen it shorter.

## The exact rules in 0.4.0

Senders to one receiver all see its queue, so they share one budget.

| What is sent | The wait that it may add to a client's | However late clients are, a node sends |
|---|--:|---|
| A move | 4 ms | A quarter of what clients put and get in those partitions, or 3 to 12 MiB a second |
| The repair of a missing copy | 10 ms | The same, or 12 to 50 MiB a second |
| A merge, or anything from a node with no clients | 19 ms | As for a move or a repair |
