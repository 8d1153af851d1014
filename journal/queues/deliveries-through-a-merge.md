# Deliveries through a merge

[Recorded runs](../testing/recorded-runs-on-the-new-path.md) had three items delivered five times with a `max_deliveries` of four. Each time one node was cut off, and then another was lost.
`queue/merge_forgets_deliveries` holds a repair open for lack of room, and 300 of 300 items that were set aside became ready again.

While a copy is away, the head is the only complete one. If it is lost, the old copy and the joiner are merged. A count was lost there in four ways:

| Fault | Now |
|---|---|
| The head gave out items with no other copy in its chain | It withholds them until one has joined, if `copies` machines are up |
| A take did not wait for a joiner to hear of it | It waits, where the copies in sync are too few |
| A joiner ignored word of an item that it lacked | It keeps the count, until the item comes or the partition is whole |
| A merge kept the first copy of an item, with its count | Every node tells its counts to a head that has layers to restore, and a restored item raises the count too |

| Option | Verdict |
|---|---|
| Withhold items until the repair ends | A repair that lacks room waits for the queue to drain, so neither would end |
| Send the joiner the item before it is delivered, as for the count of a read | It would outlast a restart, but a full joiner would stop the queue that fills it |
| Store the count as a tombstone | Checkpoints drop tombstones, and a full table has no slot for one |
| Keep the count in the joiner's memory | Chosen. It needs no room, and no new message |

The first three were judged by reading, and not built.

A merge takes the highest count. So a delivery that was declined while one holder was away may count after all.

## A third fault

| The head is lost, and the joiner | Then |
|---|---|
| Restarts, and forgets the counts of items that it lacks | Its segment has one byte for each partition, the highest such count. The merge gives that count to all older items there. None is delivered too often, but some may be set aside early, and stay stored. `queue/joiner_that_restarts_forgets_deliveries` |
| Is cut off before it has told its counts | The new head waits for its word for as long as the merge lasts, and one lease TTL more |

Exact counts in the segment would need room without a bound, on a node that has none.
Two simpler rules were judged by reading, and fail:

| Rule | Why not |
|---|---|
| Only the last delivery needs `copies` copies in sync, and a merge leaves each item one | After a merge on full nodes every delivery is a last one, so the queue and the repair wait for each other |
| A first delivery needs no record, and a merge counts one for every item | With `max_deliveries=1`, two faults set aside every item of the partition |

## What cannot be had

Take two machines. One is away, the other gives an item out and is lost, and the first returns. It cannot tell that run from one in which the item was never given out.
So either the lone machine gives out nothing, or the one that returns gives out nothing, or the item may be delivered again. A first version withheld the items, which stopped a two-node job's takers when one node died.
Now they are delivered again, and say `redelivered`.

## A changed test

`Handovers.ALeaseHoldsThroughATimeWithNoHead` had a lone head above a layer give out an item. That head now has a copy, and the test's checks are the same.
