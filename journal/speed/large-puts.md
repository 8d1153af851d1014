# Large puts in a cluster

## The problem

A put of 4 MiB or more reserves its room, goes to the head, goes on to the second copy, and is acknowledged. `put_many` did that for one
value after another, so the publisher's link was idle for half of the time. `weights.publish` sends eight shards of 32 MiB in each call.
The benchmark hid it, since it has four publishers of one shard a call. We found it by reading.

## Options

| Option | Verdict |
|---|---|
| Stream a value to its second copy as it arrives | Put off, and [built later](#pieces) |
| Reserve for the whole batch, and then send it all | Dropped on paper. Two batches could each hold room that the other waits for |
| **Reserve for the next few while that needs no wait, and send those together** (`055e6e7`) | Kept. Only the client changes |

Seconds for one process to publish 32 shards of 32 MiB, on eight hosts made of namespaces, with two copies. Runs alternated.

| Links | One at a time | Eight in a call |
|---|---|---|
| 10 Gbit/s, which allows 0.86 | 2.78; 2.18; 2.00 | 1.34; 1.46; 1.33 |
| 400 Gbit/s | 1.38; 1.23; 1.05 | 0.78; 0.71; 0.69 |

[scale.md](scale.md) has the same on separate machines.

## What it costs

What a put replaces is freed only once the put is stored, so room that is reserved early may evict other objects. Hence the limit of an
eighth of a node. Puts of one batch no longer land in the order given.

## What we got wrong

The first version could refuse a batch that fitted one put at a time, sat on room while it waited for a silent node, and let a small put at the
end of a batch land before the large ones. [A review](../testing/review.md) found all three, and `bc39b4d` fixed them.

## Pieces

Overlapping helps only a batch. A trainer's ranks each publish their own shard at once, and each of those still took one transfer for every copy.
We had put streaming off because "bytes would reach a copy before the write has a version, which needs new cases in every retry". That was wrong.
Every copy already holds room under the write's id, so bytes can go there without touching the key, and the chain's rules need no new case.

| Option | Verdict |
|---|---|
| Give the write its version first, and stream behind it | Dropped on paper. A stalled writer would block the key's reads, and hold a place in the chain |
| The client sends to every copy | Dropped on paper. Its link would carry the value twice, which is the cost that we were removing |
| Keep the pieces in the receiving connection | Dropped on paper. A resend by another link would not find its room, and a `Cancel` could not free it |
| **Pieces land in the reservation, and the write follows without its bytes** (`bf5744c`) | Kept |

- **The room is lent** to the thread that copies a piece. A cancel or an expiry then ends the reservation at once, and the memory goes back when the copy ends.
- **There is no name for each attempt.** Two attempts of one id have the same bytes, and the digest already guards values that are sent by reference from
  memory that has since been freed.
- **Any doubt ends in the old path.** The next node says `Invalid`, and the sender's next tick sends the whole value. So a released node needs no
  negotiation: it skips a put of unknown origin, and refuses a write of unknown kind.

Seconds for one process to publish 1 GiB, on a 32-core Zen 3, with the builds in turn. Hosts are eight namespaces; 10 Gbit/s allows 0.86.

| Where | Puts | `7d1b70d` | With pieces |
|---|---|---|---|
| 10 Gbit/s | 32 MiB, one at a time | 1.88; 1.82; 1.81 | 1.25; 1.18; 1.21 |
| | 256 MiB | 1.92; 1.45; 1.84 | 1.21; 1.08; 1.08 |
| | 4 MiB | 2.02; 1.84; 1.78 | 1.68; 1.63; 1.75 |
| | 32 MiB, eight in a call | 1.21; 1.09; 1.10 | 0.96; 0.95; 0.95 |
| 400 Gbit/s | 32 MiB, one at a time | 1.40; 1.41; 1.23 | 1.05; 1.21; 1.02 |
| | Eight in a call | 0.97; 0.86; 0.83 | 0.70; 0.81; 0.66 |
| Three nodes on one host, shared memory | 64 MiB, two copies | 0.48; 0.50; 0.46 | 0.36; 0.40; 0.38 |
| | Three copies | 0.87; 0.77; 0.79 | 0.54; 0.61; 0.50 |
| The same by TCP | Two copies | 0.74; 0.69; 0.69 | 0.54; 0.56; 0.57 |
| | Three copies | 1.05; 0.98; 0.95 | 0.58; 0.62; 0.62 |

Seconds for 192 MiB, from a fourth machine to three others, with two copies:

| Round trip | Puts | `7d1b70d` | `cacef75` |
|---|---|---|---|
| 3 ms | 32 MiB, one at a time | 4.55; 4.48; 4.13 | 3.38; 3.33; 3.16 |
| | Six in a call | 2.24; 1.81; 2.34 | 2.25; 1.12; 1.64 |
| | One of 192 MiB | 4.16; 4.52; 4.05 | 3.35; 3.19; 3.34 |
| 60 ms | 32 MiB, one at a time | 13.7; 11.6; 15.7 | 9.1; 10.1; 9.1 |
| | Six in a call | 6.4; 5.5; 5.0 | 3.5; 3.4; 4.8 |
| | One of 192 MiB | 9.2; 8.9; 8.5 | 5.2; 5.0; 5.4 |

**It lost once.** On a machine that other work kept busy, and whose host was taking time back, one writer by shared memory was a fifth slower with pieces
(standard errors of 7% and 11%). That writer was at a station, and three threads then wake each other for every piece. Pieces of 256 KiB were level
there, and those of 4 MiB no better. By TCP the order was reversed, so the size stayed at 1 MiB.

The simulator's first version of this changed every seed's schedule, and its 1,500 seeds then no longer reached one required probe. We put the old
workload back, and added `--large-puts` as a run of its own. In 20,000 seeds it stored 1.9 million puts from pieces and fell back 61,000 times, with no violation.
