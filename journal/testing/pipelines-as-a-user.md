# Pipelines under a limit, tried by another model

A model that wrote none of it looked for pipelines that stall, now that [the limit holds back readers](../queues/added-parts-under-a-limit.md). It used real processes, on seven cores of a busy machine.

Each random pipeline had two to four readers in a chain or a diamond, on three or four nodes. It drew each reader's batch, `at_least`, `stale`, ranks, turns of `hand_back(add=)` and size of additions, whether its handle had the `limit`, and whether it handed short batches back. Some had reservations or `max_items`, and some met a kill, a lost segment, a restart or a pause. Every value was checked.

## What was wrong

The first two have tests in `python/tests/test_queue_readers.py` that fail without their fixes.

| Fault | Found by | Cause | Outcome |
|---|---|---|---|
| Two readers with `stale="wait"` and `at_least` both waited out their 60 s | Reading. No random pipeline showed it, since readers mostly take in one order | Each could take only the few items that the other had grown. A node counted the held-back ones too, so it judged that each could fill its batch | Fixed: they no longer count |
| A trainer with `stale="wait"` stalled for good | One of about 70 pipelines with a fault | Its ready items held back the sampler. So the reward worker could not fill its batch, in which the trainer's straggler lay | Fixed where the straggler's node holds back a reader: the trainer passes over it |
| The same wait, where `max_items` or the writers' limit keeps the batch short | Reading | As above, with no reader held back | Open. So it is if another node holds the reader back, or a rank has the straggler in a full batch |
| 16 of 78 pipelines stalled in the first runs | Random pipelines | Added parts filled the limit before a batch's worth of items had been put | The manual now says that the limit must hold a batch. None stalled so once it did, or once all items were put first |

The first fix for the first fault remembered what the limit had allowed at the take's last census. That went stale while the taker worked, and the other readers ran ahead. The final one works it out each time. These are the peaks under a limit of 1 MiB, in four runs each.

| Code | One pipeline, MiB | Another, MiB |
|---|--:|--:|
| Before | 6.3 to 7.4 | 6.6 to 8.7 |
| Remembered | 14 to 24 | 24 to 34 |
| Worked out each time | 6.0 to 8.5 | 6.5 to 8.3 |

## Options that were not built

These were judged by reading.

| For | Option | Why not |
|---|---|---|
| The straggler | A trainer that waits for one holds no reader back | The queue would grow with no bound during each long episode |
| The straggler | A take that has some items may fill its batch | One free item would bring a whole batch with it, on any node |
| Large batches | Give fewer items over the limit | The first batches are taken under the limit, before anything has grown. And `at_least` must be met |

## What held

| Trial | Result |
|---|---|
| 147 runs of random pipelines with both fixes, 38 of them with a fault | No stall, wrong value or repeat. Those with no fault and the `limit` on every handle were checked against the manual's bound. One passed it by 6%, with episodes of three turns, so the manual now counts all of a batch's turns |
| `examples/grpo` with a tiny model, for 450 steps on clusters of 4, 3 and 5 nodes, moved by saves. Kept objects took about half of the memory, and plain values filled the rest. 1 kill, 9 lost segments, 4 pauses, 26 extra workers killed and 6 loaders killed | 900 groups, with none lost, doubled or mismatched. This was before the fixes |
| The same with both fixes and a `limit` of 4 KiB, in two runs on five clusters. 6 kills, 1 lost segment, 8 pauses, 25 extra workers killed and 9 loaders killed | 1,200 groups, likewise. A third run was void: the binary was rebuilt during it, and a restarted node could not join the older ones |
| A loader killed part-way, alone or with a node's kill or restart | A second load gave each reader its whole items within 8 s. With no second load, new items waited for 30 s, also after `clear` |
| Unnamed items with readers and `copies=1`, through a kill, a pause and a restart, with no bound, a `limit` or `max_items` | 64,584 items, none lost or doubled. The slowest put took 1.9 s after a kill. In two runs of three, puts waited out a pause of 5 s |
