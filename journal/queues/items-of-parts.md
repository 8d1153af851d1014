# Items made of parts

The samples of one prompt finish on different samplers. A trial job passed them all through one collator, which stored each five times,
could deadlock under a limit, and made a duplicate when a worker died between its put and its done.

| Option | Verdict |
|---|---|
| The last writer joins the parts into one item | It stores every byte twice, and nobody does it if that writer dies |
| Parts stay on their writers' nodes, and one node lists them | Puts would stay local. But a done would span partitions, and parts that were never listed would need a collector |
| Each part has its own lease and count | Every handover and merge would have to keep them equal |
| **One partition, and an empty item as the seal** | Chosen. Leases, counts and receipts are unchanged, and a new head can tell each next step from what is stored |

Only the last was built. It costs two more writes for each item, one more round trip for each `done`, and a receipt's slot for 10 minutes.
Its puts wait for a failover, since a part has no standby.

- A part's step and count are in its key, so the key alone cannot stop a repeat. The head turns a repeat into a conditional put of the key that is stored, and the chain's own rules then say when that may be answered.
- The seal's key has no step. Otherwise a merge could bring back a second seal, and the receipt could not be found by name.
- Sealing only on the node's tick would let a take miss a put that had returned. So the last part's answer waits for the seal.
- Ranks first take only `at_least`, then vote, then take the rest. An item that keeps failing does not come alone there, since no vote could then pass.

## What a second reader found

The simulator (`--parts`) found nothing in the protocol. Reading, and then trials on real nodes, found these.

| Fault | Fix |
|---|---|
| The limit was split over the nodes, but names spread items unevenly. A limit of 40 items refused the 24th on four nodes, so a trainer that wanted 40 waited for ever | A refused writer asks every node for its bytes, and the head may use the rest of the limit. That goes to the first in the head's line, so that a borrower neither passes it nor starves behind it. One node could have kept the count instead, but every part would then need a second node, and a failover would lose it |
| Unfinished items that filled the object table could never be dropped, since a receipt needs a slot first | After a receipt fails, one part is removed, and it is tried again. That frees a slot on whichever copy lacked one |
| A rank that ran out of memory, or had a wrong argument, raised without voting, and the others hung | It votes no |
| The removal of one part left the rest in no count, beyond `min_step`'s reach. And a remove that the chain then refused still ended an item | An item ends when a version that a client asked to remove really goes |
| A last part that was refused still wrote a seal | It does not |

## What a third reader found

A test showed each of these before its fix. Real workers that were killed twice a second, through five kinds of node fault, lost and doubled none of 7,500 items.

| Fault | Fix |
|---|---|
| Receipts outlived `clear()`, as those of whole items must. A job that started again within 10 minutes had every put acknowledged and ignored | A prefix's removal takes the receipts of seals, once their parts have gone. The user chose these names, and the chain's log already makes one put happen once. The first design only said so in the manual |
| A taker that still held an item after a `clear()` finished the new item of that name, which nobody had read | A `done` carries its seal's version, and removes nothing newer |
| An item whose every part had expired left no receipt. A reward that came later, with no step or `ttl`, stayed for good | The head knows the item until it has a receipt |
| Any failure of a receipt was taken for a full table, so a part was removed first. With too few copies up, a dropped item's name was then free (seed 440) | Only a refusal for room does that |
| A rank that waited for the others for longer than its `timeout` got only `at_least` items | The vote's time is not counted |

## How an item ends

Model testers found a dozen bugs with two causes: an item was known only by its name, and its end only to its head's memory. Each has its page under `bugs/`.

| Option | Verdict |
|---|---|
| A generation in each key | Every writer would first have to learn it, and a `clear()` would need one record that all partitions agree on. A seal's version already tells namesakes apart |
| Remove the seal last, and take a seal that lacks parts for a removal | A last part that a copy refuses leaves the same state, and its item must stay |
| Give a seal's receipt a `ttl` | After a long stop it would be gone while the parts were not, and a done item would be sealed again |
| **A removal is a receipt of its own kind, and a survey lists the receipts that are owed** | Chosen. Each step follows from what is stored, and only a `ttl`'s end is still in memory, on every copy |

Only the last was built. Its first version counted only the chain as in sync, so every node forgot its expiries after a `leasehold stop`, which makes the chain a layer.

## Speed

`bench/python/queue_parts.py`, with three nodes, two writers and a taker on three Zen 5 cores of a busy machine. Items have 16 parts.
Each figure is their bytes a second as a share of that of whole items of a part's size, from the medians of three runs in turn.

| Part | One in a call: shared memory, TCP | Eight in a call: shared memory, TCP |
|---|--:|--:|
| 4 KiB | 81%, 105% | 63%, 83% |
| 64 KiB | 98%, 107% | 98%, 98% |
| 1 MiB | 98%, 85% | 103%, 93% |

A later run on three cores of an AMD EPYC, before the third reader's fixes, gave 86% to 112% at 4 KiB, and 83% to 93% at 27 KB.

## Parts of many items in one call

A reward worker had to add its column in one call for each item. A model that tried the queue as a new user found that 256 items of two parts took 25 times as long as plain ones, from the first put to `done`.
`put_many` now takes a list of items, and sends up to 1,024 parts at once. These are medians of 15 cycles of 256 items of 4 KiB a value, in ms, on four cores of a busy machine:

| Nodes | Plain | Two parts, a call for each | Two parts, a call for each column |
|---|--:|--:|--:|
| 1 | 3.2 | 26.5 | 11.7 |
| 3 | 7.5 | 79.9 | 26.1 |

That is 3.5 to 3.7 times the plain cycle, and the goal was 3. Three is also the floor: such an item has three writes in and three out, where a plain one has one of each. The profile is flat, with no function above 4%.
Under a `limit` or `max_items` the items still go one at a time. If all asked for room before any was stored, a call with more than fits would wait for itself.
