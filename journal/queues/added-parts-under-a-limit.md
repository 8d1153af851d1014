# Added parts under a limit

## The problem

A reader added 100 KB to each of 200 tiny prompts, and took a queue to 19 times its `limit`. [Additions cannot wait](../testing/readers-as-a-user.md#added-parts-and-the-limit), because a reader that waits holds items that the others need. So takes must wait.

## Options

Only the last was built. The others were judged by reading.

| While the node is over its share | Verdict |
|---|---|
| Give out only the oldest item | A trainer's `at_least` is never met. In a queue that writers keep full, a reward worker gets one item at a time |
| Give out only items that have some addition | If the first reader adds one byte, all items are free for the second |
| Hold back a reader while another has any of its items to take | Two readers in opposite orders hold back each other |
| **Give out no item that has grown less than one which another reader could take** | Chosen. The order is strict, so someone can always go on. Items in takers' hands block nothing, so batches fill. Taking the largest first finishes episodes before more are begun |

The rule applies only to a reader whose additions on the node pass its part of half the share. So a trainer, or a worker that adds rewards, never waits for it. That half is why the bound is 1.5 times the limit. Reserved bytes are allowed on top, or names that fall unevenly would hold back readers under a limit that reservations keep exactly.

Each take carries the node's share. A share that writers had left behind would be lost in a failover, and would outlive a queue that is used again with no limit.

## What I got wrong

The first version stalled a trainer with `stale="wait"` until its wait ended. Such a take leases nothing until it can have its batch, so its items stayed ready and held back the other readers.
The writers' overdraft had the same fault already. Now what such a take has counted is as good as in its hands, for 100 ms after each census.

A tester later [found two more stalls](../testing/pipelines-as-a-user.md#what-was-wrong) of such takes.

## Figures

Two readers each add 100 KB to 320 tiny items, on three nodes. A trainer needs both parts, and pauses for 50 ms in each step. These are its peaks, from one run before and two after, on three cores of a busy machine.

| Limit, MiB | Readers' batch | Trainer's batch | Before, MiB | After, MiB | Seconds before, after |
|--:|--:|--:|--:|--:|--:|
| 1 | 1 | 4 | 50 | 1.9, 2.0 | 4.4, 4.8 to 5.0 |
| 1 | 8 | 4 | 58 | 6.1, 6.1 | 4.3, 4.5 to 4.6 |
| 8 | 8 | 16 | 52 | 13.0, 12.2 | 1.2, 1.3 |
| 1 | 64 | 64 | 49 | 40, 42 | 0.4, 0.5 |

The last row shows what is left. Each node may give each taker a whole batch before it knows how much that will grow, and here a batch grows by 18 times a node's share. Only `reserve(size=)` tells it beforehand.
