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

## Why it was removed

It was never released. A model tester found these in its first ten minutes, with no fault:

| What happened | Cause |
|---|---|
| A reader was held back for good in a queue at 65% of its limit, on 8 nodes | Each node judged by its own share, and names fall unevenly. On 60 nodes some node is nearly always over its share |
| A taker that started again with no limit was still held back | The node kept the last share that a take had told it, and no take came while it offered nothing |
| `stale="wait"` passed over a straggler that was within its reserved size | It was held back from its scorer |
| The queue still reached 6 times its limit while a trainer waited for a straggler, and 19 times beside an idle taker of other parts | Each node guessed what takers wanted from its own items |

The first is the design and not a slip: no node can tell that the whole queue is over its limit. A stalled job is worse than the old bug, which only uses memory and has two exact remedies, `max_items` and `reserve(size=)`. So the pacing is gone, with three tests of it, and the bug is open again as in 0.4.0.
A fix needs a census of the whole queue that a node keeps for all of its takers.

`queue/reader_is_held_back_in_a_queue_under_its_limit`, `queue/taker_with_no_limit_is_held_back` and `queue/straggler_within_its_size_is_passed_over` guard against a second try's stalls.
