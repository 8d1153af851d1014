# Shares and reservations, tried by another model

A model that wrote none of the code used shares, reservations and `put_many(item=)` for a little over half an hour, on one to five real nodes. It found no lost, doubled or mismatched sample, and no bug in shares.
Reservations had bugs wherever two things met in the line of writers. The simulator had missed them because each of its samplers has a name of its own, reserves once, and puts one part on nodes with room.

## What broke

| Bug | How it showed | Fix |
|---|---|---|
| Writers that waited for one name each wanted a place | Three writers of one item's parts waited under `max_items=1`. One got the place, and two raised `Full` after their whole wait. The item could never finish | A writer looks at its item again whenever it cannot go on. The end of a turn sends the other writers of that name to look |
| A second attempt was refused for ever | A dead sampler's parts keep room set aside under the `limit`. The next `reserve` of that name was counted on top of that room | The census leaves out what the reservation would take over |
| A reservation could not grow | It waited behind a sampler that waited for a place, which only its own end would free | Items with a place are first in line, and a writer that finds no room yields to those ahead of it |
| A take waited for a straggler whose larger `size` waited for that take | Both ran out their waits | The writer tells its item's head that it waits, and the take passes over it, as it did for a put |
| Plain puts on full nodes passed `max_items` | Six puts and a reservation stood in a queue of 2, since each put's turn lapsed after 1 s | A put that has been refused renews its turn for as long as it will wait |
| A put trusted a reservation that a `clear` or a load had removed | Four items stood in a queue of 2 | The put always asks the item's head, which costs a round trip |
| A named put that failed kept a place for a TTL | The queue was full of nothing | A whole item that has stored nothing withdraws its reservation |
| A cancelled `reserve` kept a place, or gave up that of another call for the name | 4 of 200 second calls lost the first one's place | Every error withdraws what was stored. The client counts the calls that want a place |
| `batch.dropped` left names out | It had 7,024 of 12,000. A node also kept unreported names through a `clear` | A node keeps 65,536 and gives them in several replies. A `clear` forgets them |
| Bad input was taken | A `size` of 1 TiB was "sure to fit" on 64 MiB. A set of names was matched with values in hash order | Both are refused |
| `stale="wait"` for over 65,536 items of one node | It used its whole wait, or gave nothing beside a straggler | It takes them in rounds |

Two first attempts failed. For cancellation, the call noted whether the client had a place before it began. That missed a retry which came after the cancelled call had stored its reservation, 2 times in 100, so the client counts instead.
For second attempts, the first idea was to report the room set aside with the item's place. It was not built, because that room can shrink or go with a failover before the census, and the limit would then be passed.

`queue_staleness.py` is as it was: 0% dropped, and 10.6% long episodes trained of 10.4% made.

## What stays

- A reserved size is sure under the `limit`, and not against memory or slots that other keys keep. Holding memory on every copy for a whole episode would make reservations evict, and a limit below the nodes' memory gives the same promise.
- A step that is read before a long wait is stale. Only the sampler knows its policy, and the recipe's second `reserve` says it.
- Samplers that go on through `load(replace=True)` fill the queue while it is empty, and the save comes on top: up to 24 items for a `max_items` of 12. A load must store all of its save, so the documents say this.
- A plain put that a fault holds up for over 1 s can still lose its turn. That did not show in four kills and four pauses.

## What held

| Trial | Result |
|---|---|
| Prompts, 14 samplers with groups of 4 parts, a trainer, and ranks that fetch and finish shares. The 4 nodes were full. Samplers, trainers and nodes were killed, paused and wiped, with saves and loads | In three runs with 9,200 groups, none was lost, doubled or mismatched. A fourth had 6 groups that were ended and not logged as done. It did not log before `done`, and had 10 kills of the trainer. A repeat that did so had none |
| 200 shares and 200 reservations through a join, a drain, a rolling restart, a pause and a kill of all nodes | No error in 13,000 fetches, and no place beyond the bound in 3,000 tries |
| Plain, named and growing writers under both bounds, through kills and pauses, after the fixes | 4,100 items, each done once, and never more than `max_items` |
| Shares after a hand-back, a `clear`, a load, a `ttl`, a stalled taker and a wiped node | `LeaseInvalid`, and never a namesake's bytes |
| Views across a restart, and for three TTLs | After a restart `done` raises, and frees nothing. Otherwise the memory is freed with the last array |
| 3,000 coroutines that wait in `reserve` through a kill, and a sampler frozen in its turn | Each item was done once. The frozen one held the others up for 1 s |
| The recorder, with one kill, after the fixes | No violation in 121,722 operations |
| 20,000 damaged texts of a share, in C++ | No crash |
| 120 queues from 8 clients, beside saves, loads and removals | No hang on the 16 locks |
| Jobs' secrets and limits, odd names, packed items, `group=` with `stale="wait"`, fork, Ctrl-C, the command line, the order of 30 waiting samplers | As documented |

The fuzzers, the sanitizers, cuts of the network and clock steps were not tried.
