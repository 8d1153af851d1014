# Large puts in a cluster

## The problem

A put of 4 MiB or more reserves its room, goes to the head, goes on to the second copy, and is acknowledged. `put_many` did that for one
value after another, so the publisher's link was idle for half of the time. `weights.publish` sends eight shards of 32 MiB in each call.
The benchmark hid it, since it has four publishers of one shard a call. We found it by reading.

## Options

| Option | Verdict |
|---|---|
| Stream a value to its second copy as it arrives | Not built. It would help a single put too. But bytes would reach a copy before the write has a version, which needs a new message and new cases in every retry |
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
end of a batch land before the large ones. [A review](review.md) found all three, and `bc39b4d` fixed them.
