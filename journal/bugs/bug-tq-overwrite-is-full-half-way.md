# A TransferQueue overwrite was `Full` half way

**Found by** a model, from the code.

**How it showed.** A put that would double 40 samples raised `Full`, and 22 of them had their new values and tags.

**Cause.** With no room for both batches, an overwrite commits some samples at a time. It began without knowing whether it could finish.

**Fix.** It first rehearses, with rows that are never recorded. Each group of samples takes its peak on its own nodes, and keeps what it would grow by. If that is `Full`, nothing has changed.

**Test.** `transfer_queue/tq_overwrite_that_is_full_has_changed_some_samples`.

**Cost.** Such an overwrite makes about three more calls for each group.

## The rehearsal refused puts that fit

**Found by** a model tester. A put that only changed which samples were the long ones was `Full` with 20% free. 22cea203 stores it.

**Cause.** A group that shrank did not make up for one that grew, since they may be on different nodes.

**Fix.** The rehearsal asks the client's map where each group lies, and keeps count of what it would have freed on each node. A group is credited what all of its nodes have been.

**Test.** `transfer_queue/tq_overwrite_of_the_same_size_is_full`.

**What stays.** A row takes room on all of its copies, so the rehearsal cannot try one node alone. Where two groups share only some of their nodes, it asks too much of those. Replica sets, a pair and a lone node have no such groups.
`transfer_queue/tq_overwrite_is_full_on_nodes_that_partly_coincide` showed it, until the fix below.

## Another writer took the room

The case is `transfer_queue/tq_overwrite_in_parts_loses_its_room_to_another_writer`. Whatever one part frees is open to every put. A fault between two parts has the same effect.

| Way out | Why not |
|---|---|
| Never commit in parts | The ledger [began so](../python/transfer-queue-ledger.md). A batch that takes most of the room could not be overwritten, as the last release says that it can |
| Put the old rows back | That needs the room that has gone. Consumers may also have had the new values by then |
| Have the nodes promise the room, as to a load | It needs a lock on the job's prefix, which would stop its other overwrites and saves. It was not built |
| Hold the freed room with filler rows | A row must be removed before another can have its room. A put that waits on the node gets it first |

**Fix.** The third way was built after all. The objection was wrong: the lock need not be on the job's prefix, since a promise goes by the ids of the writes. So the overwrite locks an empty prefix of its own.
It works out each node's peak, in memory, slots and the job's share, and the nodes promise that or refuse. This replaces the rehearsal. It also ends `tq_overwrite_is_full_on_nodes_that_partly_coincide`, since each node is asked alone.

A promise does not wait in a node's line, so steady producers on a full node would starve it. While room is lacking, the overwrite therefore waits with copies of the rows that lack it, and counts those as freed before its first part.
If it still meets `Full` after a part has taken effect, it waits for at least 60 s, and then raises `Unavailable`.

| Also rejected | Why |
|---|---|
| Only another error, or an option | The batch would still be torn with no fault |
| Keep the rest of the rows in the controller | It has no limit, and every read, dump and checkpoint would need a second path |

**Cost.** A `save` of a prefix around the job waits for such an overwrite, and other kept puts get only the room that was spare beside it.

For a fault there is no fix. With no room for both batches, some old row must go before the last new one is stored. If the writer dies then, neither batch exists whole.
