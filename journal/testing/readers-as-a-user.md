# Several readers, tried by another model

A model that wrote none of [several readers](../queues/readers.md) tried them on real processes, on four cores of a machine with a load of 60 to 90.

## What was wrong

Each of the first four has a test in `python/tests/test_queue_readers.py` that fails without its fix.

| Fault | Cause | Fix |
|---|---|---|
| A loader stalled for 5.5 s, and its load then succeeded. Readers were given items that they had finished | Parts were loaded in any order. Once the lock had lapsed, heads issued tickets for what they had, and removed end marks and unfinished additions as stray | A load stores all additions before any writer's part, and a head leaves an item alone until it has one of those |
| While such a lock had lapsed, a reader got items with 4, 30, 73 and 85 of their 100 parts | An item with no `parts=` is ready with its first part, and only the lock held it back | A load writes into each part's key how many the save has of that item, as `parts=N` would. A bit says that no writer gave that count, so the item's reservation goes on. A writer's new part can still make the item ready, which was [fixed later](../queues/writers-during-a-load.md) |
| A queue held 19 times its `limit`, when each item's small part came first | Puts without `parts=` never asked for room once their item existed | They ask as other parts do. An item with readers holds the overdraft until it goes or is quiet, or a reader has it and wants more |
| A put with no `readers` was accepted by a node that had no item. That node then refuses every reader | Only items said who the readers were | Nodes remember the readers that handles have announced. A put that differs must first ask every node, so a drained queue can still change its readers |
| `simulate --pipeline` failed on 2 of 300 seeds | The test was wrong. A counted loss took an episode's first turn and left its second, and the load named its next turn by their count | It names the first that is missing, and a gap without a loss is a violation |

## Options that were not built

These were judged by reading.

| For | Option | Why not |
|---|---|---|
| The load | Heads wait until a lock has ended, not only lapsed | A node that misses the end would withhold the queue for good |
| The load | Tickets before writers' parts, which would keep their counts of deliveries too | Tickets may overdraw a job, and its parts would then be refused |
| The limit | Parts in `add` wait too | Two readers with different batches each wait for items that need the other, and no node sees both. It needs a bound on what a reader may take, which [came later](../queues/added-parts-under-a-limit.md) |
| The handles | Every plain handle asks every node once | Each writer would connect to all nodes, and its first put would wait for a silent one |

## Added parts and the limit

A second model looked for a fix, and found none that is safe. A third [built one](../queues/added-parts-under-a-limit.md). An item's writer waits with nothing in its hands, so one overdraft on each node is enough. A reader waits while it holds a batch, which the other readers' items need.

To try waiting, readers stored their parts with `put` and then called `done`. Those puts ask for room, and have the overdraft. There were three nodes and a limit of 1 MiB.

| Trial | With `add=` | With waiting |
|---|---|---|
| Writers fill the queue with 104 items of 10 KB. A reader adds 1 KB to each, with the default `wait=0` | It never asks | 93 are `Full` |
| Two readers take batches of 64 from 200 tiny items, and add 100 KB to each in opposite orders. A trainer needs both parts | All are trained in 0.2 to 0.4 s, in three runs | 64, 0 and 64 are trained in 20 s |

In the second, the overdraft's item needs the other reader, which is waiting with another item. So the overdraft passes on only for being quiet, and that time doubles.

| Option, judged by reading | Why not |
|---|---|
| Pass the overdraft on whenever another reader waits | That reader may wait on another node. On one node, two readers would pass it back and forth with no bound |
| Let additions through, and withhold new items from a reader that is ahead while the node is over its share | It is the most promising. But one take of all 200 items still passes the limit, and a head learns the limit only from writers. A queue that writers keep full would idle its reward workers, and `stale="wait"` could wait for a withheld item |
| Set room aside at the first put, by what earlier items grew to | All prompts can be put before any has grown. `reserve(size=)` does this with the size that only the user knows |

## A writer during a stalled load

Another model looked for a fix to the bug, [since fixed](../queues/writers-during-a-load.md), that a reader can get an item before all of its saved parts. It changed no code, because in most cases the head cannot tell that the item is being loaded.

One node loaded a save of 2,000 items with 10 parts each and no `parts=`. The loader was stopped once it had stored some bytes, a writer put parts to every item, and a reader took what was ready 5.5 s later. Each row is one run, and every load then succeeded.

| The writer puts | The reader gets |
|---|---|
| Nothing | 101 items, all whole |
| One new part | 102 whole items, and 1,895 with none of their saved parts |
| Nine new parts | 118 whole items, 7 with some of their saved parts, and 1,875 with none |
| The ten names that the save has | 2,000 items with all ten names. In the end 5 items had values from both, since the later put of a name is a repeat |

The first guess was that the cause is the count, to which a writer's new part adds. That explains only the 7. For the 1,875, the head has the writer's parts, no loaded part, and a lock that has lapsed. It has just the same for a new item after a loader has died, and must deliver that one.

| Option, judged by reading | Why not |
|---|---|
| Count only loaded parts towards the saved number | It helps only an item that has a loaded part. And a saved part whose name a writer put first is not stored, so the 5 items of the last row would be withheld for good |
| Withhold an item while a loaded part says that more are to come | It too needs a loaded part, and the part that ends the wait may be such a repeat |
| Have a writer wait while an item's loaded parts are too few | It too needs a loaded part. A writer may also have put its part before the first of them |
| Store a placeholder for every item first | The loader can stall among the placeholders |
| After a lapse, withhold the queue until the load's `~loading` mark has gone | It is the most promising, since the mark outlasts the lock. But the mark lies in one partition, so every head would have to ask for it, also after a restart or a failover. A dead loader would stop the queue until the load is repeated, and a load with no room for a mark does without one |

## What held

The example's trainer checked each group's prompt, answers and rewards. After each save, the groups that were trained and those left in the queue had to be exactly those asked for.

| Trial | Result |
|---|---|
| `examples/grpo` with SmolLM2, 6 steps. Plain values filled the nodes, and it moved from 4 nodes to 3 by a save of 1.9 GB. 6 kills, 4 lost segments and 5 pauses, some during the load | 12 groups, with none lost, doubled or mismatched |
| The same with a tiny model, 240 steps, on nodes that were 80 to 88% kept objects. 4 kills, 4 lost segments, 3 pauses, and 8 extra workers killed | 480 groups, likewise |
| The same for 600 steps on three clusters, with 11 kills, 8 lost segments, 8 pauses, and 28 extra workers killed | 1,200 groups, likewise |
| Eight writers of two parts and three readers under a `limit`, on full nodes, with kills, pauses and saves | 3,380 items, each done once by each reader. The peak was 1.18 times the limit, and 2.9 in two shorter runs before the fix |
| That load on nodes with ASan, and with TSan, before the fixes | 1,540 and 580 items, and no report |
| The fuzzers, before the fixes | 3.3 million inputs to the decoders, and only 3,065 to the requests. No finding |
| `copies=1` with additions, a save, two loads and a kill | Exact. Each reader missed the same items |
| Saves of a full job and of a full table, with all readers but one done | They load, and no reader gets an item again |
| 170 loads without `replace`, beside writers of items with eight readers | No item was removed |
| The recorder with every role, at half pace, through two kills and a pause | No wrong answer in 90,753 operations. 17 calls were late or failed, with all cores busy, so the run did not pass |
