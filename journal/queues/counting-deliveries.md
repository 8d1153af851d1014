# What counts as a delivery

Model testers found three ways in which the count that sets an item aside was wrong.

## A short batch

A trainer that needs 8 items handed back short batches while its samplers warmed up. 6 of 16 sound rollouts were set aside.

| Design | Why not |
|---|---|
| An option for a hand-back that does not count | The default would still lose rollouts |
| A take that ends short gives nothing | The last items of a job would never be taken |
| No short batch counts | A failing item comes alone, which is short. It would never be set aside, and would cut every take short |
| It counts once its values are read | `len(batch.values) < 8` is as natural as `len(batch) < 8`. In C++ the size and the values are one call |
| **It counts if there is a sign that it was tried** | Chosen. The signs are a `done`, an exception, a lapsed lease, and having come alone |

A caller that swallows its failure and then hands back a short batch looks like one that declined it. That item is delivered again until it is in a whole batch, which is the safe
side. `failed=True` says otherwise. Python cannot tell whether an exception has dropped a batch, so there it goes by whether the values were read.

At first a bare `hand_back()` did not count either. But programs that read each value, give up on it and hand it back rely on that count, and so does the independent recorder.
So in Python that call goes by whether the values were read too, and `failed=False` declines a batch that has been looked at.

## A claim that was counted twice

A record holds the ended deliveries and the present claim, and loading adds one for the claim. A head that dropped a claim saved it as ended. The taker's renewal then saved the
claim beside that count. After three stops of the cluster, 25 of 60 items were set aside at their first delivery of two.

The record is now computed from the item whenever it is saved, so that loading gives the same count.

## Counts that did not travel

Only the head's messages told a new copy the counts, and it sent none for items that it withheld. Both copies crashed, and were replaced within a TTL: 4 of 60 items that had been
set aside became ready.

The first plan was only to send those messages. But by reading, a merge into a node that never held the item has no head that knows the count. So a repair now copies the count with
the item, in four more bytes of `CopyValue`. The messages are sent too, for a copy that returns with the item and an old count. One that knows of a claim ignores a difference of one,
since it may have heard that this delivery was taken back. A trial of such a merge lost no count on the old code either, so only a unit test shows the copying.

## `expired`

It counted each removal that was not marked as done or dropped, and any end of a lease erased that mark. Each write that removes an item now names its cause, and nothing else
changes that. A removal that another head began is not counted here.

## Too few machines

A head gives out an item only once `copies` machines know of it. That rule had one exception: if no chain could be that long, items were given out all the same.
When the last machine was then lost, and an older copy returned, those deliveries were forgotten, and items that had been set aside were ready again.

| Option | Verdict |
|---|---|
| Call it a limit, since delivering again is the safe side | It was one. But an item that crashes its trainer then does so more often than `max_deliveries` says |
| An old copy that takes over assumes the worst count | Not built. It would set every sound item aside |
| **No exception** | Chosen. A `done` is a write, so it was `Unavailable` in that state anyway. A trainer could take an item, but never finish it |

`queue/lone_machine_forgets_deliveries` shows it.
