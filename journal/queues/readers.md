# Several readers

## The problem

A model that tried the queue as a new user ran multi-turn GRPO with a reward worker, a reference worker, an evaluator and a trainer.

- Four readers needed four queues, so 128 MiB of samples took 1,028 with two copies.
- A reward worker could not take an unfinished item, so the tokens needed a second route. After a sampler's crash, they then got another sampling's reward.
- Each turn stored its episode again, 26 times over for 50 turns.

## Where a reader's lease lives

Only the last option was built. The others were judged by reading.

| Option | Verdict |
|---|---|
| A queue of pointers for each reader, beside one kept value | The client would have to keep several partitions in step. A crash leaks the value or frees it early, and `limit` bounds nothing |
| A lease and a count for each reader in one item | An item's record in the segment has room for one. Handovers, merges and saves would each need a new form |
| **An empty item for each reader, in a queue of its own, in the item's partition** | Chosen. Leases, counts, handovers and merges needed no change |

## How `done(add=)` is one step

| Option | Verdict |
|---|---|
| Store the parts, then turn the ticket into a receipt that names them | Receipts go after 10 minutes, and saves treat them so. `hand_back(add=)` has no receipt at all |
| Put all added parts in one object | A take of one part would need ranges in grants, shares and views |
| **The last added part says that the turn has ended** | Chosen. One added part is one write. All state is in ordinary kept objects, and tickets follow from them |

A plain `done` and a drop are an empty part of the same kind. Those and tickets may overdraw a job or an object table, as seals do, since nothing else frees room there.

Parts arrive one by one in a load, and a head would give an item to a reader whose end had yet to come. So a head leaves tickets alone while a load has its lock on the queue.

## Takes that need different parts

The matcher knows only how many items are ready, and that now depends on the take.

| Option | Verdict |
|---|---|
| Require one list of parts for each reader | A sampler that waits for the next turn could not say so |
| Let the last take set the list | Two takers would hide items from each other |
| Poll every node, as `stale="wait"` does | Its cost grows with takers times nodes |
| **A queue's name for each list, with its own matcher** | Chosen. Notices between nodes go by name, so they carry the list with no change |

## Smaller choices

- `min_step` drops for one reader only. Otherwise an evaluator that wants fresh items would cost the trainer its samples.
- `after=` was not in the first design. But a trainer must wait for the reward and fetch every turn, whose names it cannot list.
- `hand_back(add=)` makes a new ticket, so an episode of 50 turns is not set aside at its tenth.
- Added parts never wait for the `limit`, since only the readers can make room. Later puts with no `parts=` did not either at first, since the overdraft never saw such an item finish. [A tester changed that](../testing/readers-as-a-user.md).
- The readers are in each part's key, not in a record of the queue, which would outlive the items. So only a node that has items can refuse a handle, and a client asks every node once.
- A head tends items every 100 ms. After `done` or `hand_back(add=)`, a client asks it to do so at once, which costs a round trip. Without that, a take could miss the episode's next turn.

## A full object table

The first version stopped for good there. A trial put 6,416 items for four readers into a small table, and only 774 could be finished.

| Cause | Fix |
|---|---|
| Tickets were issued after a whole batch of parts, so they took every slot that is kept for urgent writes. No `done` could then store its mark | They follow their own part at once, as a seal does, and the next part is refused. A queue has at most 16 readers, which is half of a shard's reserve. A put also needs one round trip less |
| A batch's marks all came before any of its tickets went | The client sends a refused mark again |
| A mark's key was longer than its ticket's, so one reader that ran ahead could use up the room for keys. I found this by reading | The head stores a mark under a short key |

I also found by reading that a load without `replace` could take a ticket that was being written for a name to free, and so remove its item.

## Checks

`simulate --pipeline` passed 900 seeds, and 400 with `--moves`. With the check of the lease taken out, 7 of 40 failed.
The simulator has no full tables for this load, and [got saves later](writers-during-a-load.md). The recorder has saves, and Python's tests have both.

A node that stops hearing from a loader for longer than its lock lasts takes up the items that it has so far. That [lost readers' work](../testing/readers-as-a-user.md), until loads stored additions first.

## Speed

`bench/python/queue_readers.py --peers` puts 128 samples of 16 KiB of tokens and an image. Two workers each add a small column, and a trainer gets all.
These are the median and the worst of nine cycles in turn, in ms, on four cores of a machine with a load of 50. Leasehold has three nodes and two copies. The others keep one copy, and Ray's references stay in one process.

| Image | Readers | A queue for each stage | TransferQueue's store | Ray's store |
|---|--:|--:|--:|--:|
| 1 KiB | 36, 54 | 23, 34 | 73, 105 | 234, 302 |
| 64 KiB | 34, 41 | 31, 36 | 94, 98 | 223, 233 |
| 512 KiB | 57, 73 | 100, 129 | 235, 288 | 256, 282 |

So small samples are slower with readers, which make 17 writes for each where three queues make 6. They store half the bytes at the peak.

A plain queue's client at first ran 8% more instructions for a put, a take and a `done` of one item: 120,000 against 111,100, by callgrind at `-O1`. About half of that was Python's passing of the new arguments. Without a closure in `take` and an index check in `done`, it is 109,900, and a batch of 64 is level.
Callgrind cannot run a node. Its processor time was within 4% of the old one's, either way, in four pairs of runs that shared a core.
