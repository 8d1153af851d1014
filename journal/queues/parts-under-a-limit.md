# Parts under a limit

A model that tried the queue as a new user put each group's prompt before its eight answers of 1 MiB. Under a limit of 16 MiB, three nodes admitted
all 64 prompts, since each stood for an item of 36 bytes. No part of a begun item was ever held back, so the queue went to 22 to 24 times its limit
and filled the cluster. In four runs of six, no item could then be finished.

Two things are wanted, and they pull against each other. The limit must hold, so some parts must wait. And some begun item must always be able to finish,
or nothing would make room. The head learns an item's size only as its parts come.

## Options

Only the last was built. The others were worked through on paper.

| Option | Verdict |
|---|---|
| Have the first put state the item's size | A sampler seldom knows it, and every program would have to change. It will be a good option to have, but cannot be the default |
| Count a new item as large as those that were lately finished | It knows nothing at the start, which is when the trial failed. And two abandoned prompts would then block a limit of two items for good |
| Check each part against the bytes that are stored, and let one item go over | The limit holds. But 64 samplers fill it with one answer each, and then work one at a time. On many nodes, every part would also ask every node |
| Compute each item's room from its stored parts, with no state | A part that fits in the room raises the mean, and so the room, with no check. It has no bound |
| Always favour the oldest begun item | Sixty abandoned prompts would have to time out in turn |
| Pass the favour on when its writer's connection closes | Any writer may put any part, and the command line exits after each |
| Drop an item whose sampler seems dead | It is the only way to a hard bound through any number of deaths. But it loses parts that were acknowledged, to a guess |
| **An allowance for each item, and one overdraft for each node** | Chosen |

## The design

An *allowance* is room that the head has set aside for an item: what is stored, and the missing parts at the size of the part that last asked. Parts within it
never wait and ask no other node, so items of equal parts behave as before. The first answer after a prompt asks for all eight, so room goes to a few items that can finish.

The *overdraft* lets one item go over, by its real bytes only. It passes on in three ways.

- **Its item is done.** A rule of "only while no item is ready" was the first idea. But then a lone writer that finishes each item before the next would get `Full` in the middle of one, which it never did before.
- **Takers hold every finished item.** Without this, a trainer with `at_least=2` holds the one finished item and waits for a second for ever. Finished items alone must be under the limit, or a taker that wants 1,000 would let all through.
- **Its item is quiet for 1 s.** A dead sampler and a slow one look the same. With a fixed time, samplers that take 10 s for each part would pass the overdraft every second, and rebuild the bug slowly.
  So the time doubles when it runs out, and halves when it does not. Each sampler that dies with the overdraft leaves its parts over the limit, until a retry finishes the item, or a `ttl` or `min_step` ends it.

It goes to the oldest item that waits. A worker that serves items in order is then never blocked on a younger one while the overdraft waits for it.

A request names its parts. Otherwise a repeat, or a part that is stored and not yet confirmed, would count twice, and be refused at a full queue.

## Nodes that borrow at once

A refused writer asks every node, and its head may use what the others do not. Each of N heads could take all of that at once. Now the census counts admitted bytes too, and a head is sure only of its
own part of the free room. Past that it admits one put, and sends the next writer to ask again.

The simulator then found a queue at 1.7 times its limit in 2 seeds of 1,000. A census that was interrupted counted the other node as empty, and the head admitted all its waiting writers on that word.
A node that does not answer now counts as using its share.

## Results

| Case | Before | After |
|---|--:|--:|
| `small_first_parts_multiply_the_limit`: one writer, a limit of two items, three nodes | 23.7 times the limit | 2.0 |
| `many_samplers_with_small_first_parts_pass_the_limit`: 48 samplers, one dies, a limit of four items, batches of three | 11.4 | 1.6 and 1.9 in two runs |

The excess is a few items, whatever the limit. `simulate --parts` now ends with such a crowd. Its first failures were its own: a task that has been interrupted stays so, and
the simulated network holds a value of under 8 bytes for a second.

## For reservations

A reservation is an allowance that is asked for before any part, with a stated size, a deadline and no shrinking. Unlike these, it must outlast a failover. A bound on items would be one more sum in `Quota::used`.

## The rules in full

These are the details as of 0.4.0. [The manual](../../docs/reference/queue.md#parts-under-a-limit) has what a user needs of them.

An item's first put sets room aside for all of its parts, as if each were as large. A part that fits in that room never waits. One that does not fit asks for room for the rest of the item at its own size,
and waits ahead of new items, oldest item first. So **give every part a `wait`**, and have a writer put what it owes to earlier items first.
The room shrinks to twice the mean part for each that is missing. A new head has none set aside, so each item asks again after a failover.

Unfinished items may fill the limit. So that one of them can always be finished, each node lets one item go over the limit, with an *overdraft*.

| The overdraft passes to the oldest waiting item when | The queue then holds at most |
|---|---|
| Its item is done, or the queue is back within its limit | The limit, and about one item for each node |
| Takers hold every finished item of the node, and finished items alone are under the limit | That, and the items that takers hold. So a take's `at_least` can be met |
| Its item has had no put for 1 s, as when its sampler has died. A put that it had begun holds the turn for 10 s more. That time doubles when it runs out, and halves when an item is finished in time | That, and what the quiet item has stored |

The limit is split by the partitions that each node heads, and a node may also use what the others do not. One that does not answer counts as using its share. A node that has none of the queue admits one item of any size.

In a queue with readers, every put waits for room, later parts first. The overdraft passes on once a reader holds its item and has no other to take.
