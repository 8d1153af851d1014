# A TransferQueue overwrite was `Full` half way

**Found by** a model, from the code.

**How it showed.** A put that would double 40 samples raised `Full`, and 22 of them had their new values and tags.

**Cause.** With no room for both batches, an overwrite commits some samples at a time. It began without knowing whether it could finish.

**Fix.** It first rehearses, with rows that are never recorded. Each group of samples takes its peak on its own nodes, and keeps what it would grow by. If that is `Full`, nothing has changed.

**Test.** `transfer_queue/tq_overwrite_that_is_full_has_changed_some_samples`.

**Cost.** Such an overwrite makes about three more calls for each group. A group that shrinks does not make up for one that grows, since they may be on different nodes. So a put that would have fitted can be `Full`: a model tester showed one with 20% free, which 22cea203 stores (`transfer_queue/tq_overwrite_of_the_same_size_is_full`, open).
To credit it rightly the backend would have to know which groups share nodes. The rehearsal stays, since half of a put is worse than a refused one.

## Not fixed: another writer takes the room

The case is `transfer_queue/tq_overwrite_in_parts_loses_its_room_to_another_writer`. Whatever one part frees is open to every put. A fault between two parts has the same effect.

| Way out | Why not |
|---|---|
| Never commit in parts | The ledger [began so](../python/transfer-queue-ledger.md). A batch that takes most of the room could not be overwritten, as the last release says that it can |
| Put the old rows back | That needs the room that has gone. Consumers may also have had the new values by then |
| Have the nodes promise the room, as to a load | It needs a lock on the job's prefix, which would stop its other overwrites and saves. It was not built |
