# Reservations

## The problem

A model that tried the queue as a new user simulated 60 steps with a bound of two, where a tenth of the episodes are long.
The tutorial's `limit` and `min_step` dropped 44% and trained on no long episode. Prompts as credits dropped 3%, but each drop leaked a credit for good, 31 of 48 in the end.
`limit` stops a sampler only after its work, and a take could neither wait for a straggler nor say what it had dropped.

## Where a reservation lives

| Option | Outcome |
|---|---|
| In the head's memory, renewed by its sampler | A new head would know of none until the next renewals, so it would give their places away or refuse all for a TTL. A save would not have them |
| A stored object with a `ttl`, put again to renew it | It is replicated for free, but a failover that outlasts the rest of the `ttl` ends a live sampler's place |
| **An empty stored object with no `ttl`, which the head removes when renewals stop** | Chosen. Repair, saves and loads need no new code. A new head gives each a whole lease, as it does for taken items |

It is in its item's partition, so one lock turns "reserved" into "ready", and no count sees both or neither.

## Counting to `max_items`

| Option | Outcome |
|---|---|
| Split it over the nodes, as `limit` is | Names fix partitions, so 48 places on 60 nodes would refuse most samplers with the queue nearly empty |
| All items in one partition | Exact, but one pair of nodes would carry the whole job |
| A ledger in one partition | Each `done`, drop and expiry elsewhere would have to reach it, through failovers of both |
| Store first, count, and withdraw if over | Every waiting sampler polls every node, and none is first |
| **One writer at a time counts all nodes and stores** | Chosen. The line is in one head's memory, and holds nothing that a failover could lose |

Only the first in line polls. A writer learns at the end of its turn whether it had it throughout, and otherwise removes its reservation. With that check taken out, 3 of the first 141 seeds of `simulate --reserving` passed `max_items`.
With it, none of 2,200 did. A plain put cannot be taken back, so one that outlasts its turn may pass the bound.

An unfinished item holds a place only through a reservation. Had stored parts counted, a sampler that died between two would hold its place for ever. Dropping such an item would be worse, since its receipt would shut out the second attempt.

## What `stale="wait"` waits for

Waiting only for reservations *below* `min_step` is too late: they are out of bounds already. So it waits for those at `min_step` too, and gives the lowest steps first, so that the straggler is in that batch.
It does not wait if the batch can be filled at or below the straggler's step. Otherwise samplers that keep reserving at step 0 would starve a trainer whose `min_step` is 0.
At the end of its `wait` it gives nothing, since a trainer that polls with short waits would otherwise never wait at all.
The first version could deadlock, which I found by rereading it. A straggler larger than its `size` waited for the `limit`, which was full of items that the trainer would not take before the straggler.
Letting it over the limit would make `size=0` a way round any limit, so the take passes over an item whose put is waiting for room.

`bench/python/queue_staleness.py`, on three local nodes and four busy cores, one run each:

| Way | Dropped | Long, of those made | Long, of those trained | Trained beyond the bound | Seconds |
|---|--:|--:|--:|--:|--:|
| `limit` and `min_step` | 43.1% | 8.7% | 0% | 0% | 7 |
| `reserve`, and drop | 19.1% | 9.8% | 0% | 0% | 7 |
| `reserve` again once the place has come, and wait | 0% | 10.6% | 10.6% | 0% | 16 |
| One `reserve`, the put with the true step, and wait | 0% | 10.7% | 10.6% | 0% | 27 |
| The same, where the trainer calls `done` before it moves the step on | 0% | 10.9% | 10.9% | 0.7% | 28 |
| One `reserve`, whose step from before its wait stays the item's | 0% | 10.5% | 10.5% | 95% | 15 |

With 64 samplers for 48 places, a sampler waits for more than a step. The step that it gave before that wait is then too low, so the trainer waits for it a step early, or labels it too old.
That is why a second `reserve` replaces the first, and needs no turn.
