# Writers during a load

## The problem

An item with readers and no `parts=` is ready with its first part. Only the load's lock kept a writer's new part from making a saved item ready, and that lock lapses after 5 s.
With a stopped loader, [1,895 of 2,000 items](../testing/readers-as-a-user.md#a-writer-during-a-stalled-load) reached a reader with none of their saved parts, and the load then succeeded.

A head cannot tell a stalled loader from a dead one. Nor does it know of a load that began while it was down. So no rule for waiting is enough by itself.

## Options

Only the last two were built. The others were judged by reading.

| Option | Verdict |
|---|---|
| Withhold until the `~loading` mark has gone | After each failover a head would have to look up a mark for every prefix of the queue's name, in as many partitions. A dead loader would stop the queue for good |
| Store a gate in every partition first | A new kind of object, which full jobs, removals and saves would all have to allow for |
| Have writers wait | Their puts would time out in any long load |
| End the lapsed lock before giving out an item | The node that has ended it can fail before the loader hears of that |
| **Wait for 30 s, not 5** | Chosen, for ordinary stalls. A node that misses the load's end waits as long, so one that has restarted waits only 5 s |
| **Refuse a saved part if its item has been made ready** | Chosen, for all other cases. The load then fails, as it does when it loses its lock |

The second needs evidence that survives a failover, and the item's partition has it. A head issues no ticket while it knows of a load, and a load stores its own tickets after all parts. So any ticket that a saved part meets is a head's.
Once all readers are done there is only a receipt. That now has a fixed owner, since the receipt of an item whose `ttl` ends during its load must not fail the load.

The check is cautious: it also fails a load whose item was ready and was never taken. What readers get during a load that fails may lack saved parts, as any key of a partly loaded prefix may be missing.

## Checks

Every third seed of `simulate --pipeline` saves eight items, clears the queue, and loads it beside readers, and writers of new parts. The loader stalls for 0, 8 or 35 s, and 60% of these loads meet faults.

| Code | Seeds that fail, of 30 with a load |
|---|--:|
| With neither the longer wait nor the refusal | 11 |
| With only the longer wait | 5 |
| With both | 0 |

Of 80 first attempts, the refusal ended none of 21 with no stall, 6 of 36 with a stall of 8 s, and 20 of 23 with one of 35 s. Those six met faults too, since a load with none must survive 8 s.
