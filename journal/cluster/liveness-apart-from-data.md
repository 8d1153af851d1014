# Liveness waits for no data

## The problem

One thread asked the sponsors, answered health checks, and adopted maps. A new map walked every item of each changed partition, with all queues locked.
From 8 million items that took over 0.83 s, so the node was marked down. Going down and coming back changed the same partitions, and it never ended.

A long step under a queue's lock did the same with no map. A put waits for that lock with its shard locked, and extending the time to serve took every shard's lock.
The health thread also served waiting puts after each request, as every control thread does.

## Threads

| Option | Verdict |
|---|---|
| Adopt maps on another thread | Not built. Every claim to etcd rests on "the data plane has this map", and a held-back map costs another read of etcd for each edit |
| Send each call of the data plane to another thread, and wait | Not built. A map takes up to 2,000 such calls |
| **Give up the Controller's lock during those calls** | The pacer, which wakes every 25 ms anyway, then answers health checks, asks the sponsors and renews the lease |

A calm node has no more hops than before. The time to serve is now an atomic, which each shard takes up when it next needs it.
A data plane that is stuck for good still ends the node's service after 4.5 s, since nothing reads etcd meanwhile.

## Queues

| Option | Verdict |
|---|---|
| Keep custody for each partition | Not enough. The ready items of all partitions are in one line, and counts and flags must still be passed on |
| Adopt a map one partition at a time | On 60 nodes a partition can have 440,000 items, and the Registry would hold two maps at once |
| **Note the step, and let each item take it later** | `queue/arrears.h`. An item catches up when it is used, or when a sweep of 8,192 items reaches it |

Each item sees the same steps in the same order, so the old reasoning holds. Three things needed care.

- **A word that all has been told must wait for the sweep.** So must a briefing, and the node's own mark that it knows. Leased items are done with the map, since their leases decide when the next head may open.
- **The sums lag.** So a node answers `Busy` for a queue's counts, and for admission under a limit, until the items that change hands have been counted.
- **A copy that has left is erased during the sweep.** A run of flags could then span an item that has gone, so such runs confirm nothing.

The same steps build the index by step and a reader's selection. Dropping old items goes on in slices too.

## Measured

One of six nodes was killed while its pair held a queue of 15 million items. This is one run, on four cores.

| | Before, with 8 million | Now |
|---|---|---|
| The partner was marked down | 6 times in 30 s | Never |
| Slowest read of kept keys; put; put into the queue | All failed | 0.05 s; 0.8 s; 0.3 s |
| Until the queue's counts had every item as ready | Never | 6.4 s |

The change to the threads alone already ended the flapping at 8 million items, and after the one take.

## What is left

- The counts of a queue with readers walk all its held items. During a failover those are all of the partition's.
- A merge that has lost a holder raises counts in one walk, and a save lists one partition's items in one.
- A map costs as much as the items that takers hold.
