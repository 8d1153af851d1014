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

## A second round

A model tester then found [four bugs](../bugs/bug-load-mixes-a-writers-item-with-the-saves.md) in this design. Two needed no stall, since a writer may put the very part that the save has. Only the last of these options was built.

| Option | Verdict |
|---|---|
| Writers of parts wait while the lock lives | Three lines, and no item is ever mixed without a stall. But every put to a queue with readers would time out in a long load, even of a new name |
| The load fails if it meets a writer's part | Samplers that start with the job would fail each load, and its repeat |
| Store writers' parts first, and skip the additions of items that were redone | After any stall of 5 s, heads would give items out without their additions, so the load would fail with no writer at all |
| **The first to store a part has the item, and the load takes back the rest** | Chosen. It is the rule for keys, and neither side fails. It needs a remove that spares the item, which the head refuses once readers may have had it |

We also removed the 30 s, and put them back. Without them a stall of 5.5 s gave readers items that lacked saved parts, before the load failed, and `test_a_writer_beside_a_stalled_loader_makes_no_item_ready_early` showed it. The wait now covers only what it protects: an item's first tickets, on a node that has not been down.

The receipt's fixed owner stayed. Without it, only the loader could excuse the receipt of an item whose own `ttl` has ended, by comparing its clock with the node's.
