# The wait for an only copy ends, and the data does not

## The problem

A single partition was [given up after `--rejoin-wait`](one-copy.md), and its node erased it on return. Testers, which were models, made that timer destroy intact values in five ways: an outage of etcd, a join, a start one node at a time, a cut rack and a reused address. To mend each timer would have left the next one. A model designed and built what follows.

## What happens now

When the wait ends, the layer becomes an *absent copy*. It is named by its node's id, so the node may lose its address and leave the list of members. To clients the partition is whole, and absent keys say `lost`, exactly as before. Its chain keeps a record of removals. If the node returns, its copy is a layer again, and the usual merge follows.

A copy is written off only for a `Loss`: `forget`, an empty machine, a snapshot, damage, or the loss or overflow of the record. `fault_in_only_copies` checks every map of the simulator against that.

| Option | Why not |
|---|---|
| One clock that runs only while the editor can hear | It ends the cases with etcd, but a cut rack or a late start still loses everything |
| Wait for ever | Listings stay partial and saves fail until an operator acts |
| Keep the layer, with a flag | Every test of `dormant.empty()`, in the planner, the nodes and the clients, would need the flag |

## The record

| What was done meanwhile | What is kept |
|---|---|
| A placed key is removed, consumed or evicted | A tombstone, only if the key was named before the node left. New values leave none |
| An item is finished or removed, and is not here | A tombstone, and a mark of its name if it has one |
| A name is put or reserved again | A mark of that name |
| A prefix is removed | A mark, unless the prefix has never had such values |

The aim was one record for each removal. It was not reached: a mark still goes to each of the node's partitions, which is 68 among 60 nodes, and 1,365 among three. These were weighed and not built:

| Option | Why not |
|---|---|
| In the map | Each removal would need etcd and an edit, which 3,000 clients then fetch |
| A kept key in an ordinary partition, which the returning node reads | It would outlast the stand-in. But a removal would need room in order to free room, and the return would wait for another partition |
| One of the node's partitions has the marks for all | The loss of that one stand-in would end all of the node's values, where it now ends a 59th |

So marks were made cheap. About 60 share a tombstone, and one search of the partition serves all that a merge brings. These are single runs on busy cores:

| | Before | After |
|---|--:|--:|
| Removals while one of three nodes of 64 MiB is down | Failed at the 123rd | All 300 passed |
| Values readable after a return that follows 1,000 removals | 90 to 120 s after `ready` | Within the 2 s that the case allows |
| A pair's 300,000 keys, after 350 removals in its outage | 27 to 33 s | 2 s |

## Wrong guesses

- `copies_missing` first counted each single partition whose node is down. Whatever waits for a whole cluster then waited out `--rejoin-wait`. It counts only those that are being merged.
- The record first stopped when the table's heap was 70% full. Plain values with long keys take that much, so eight removals ended the absent values. Only the record's own entries count now, and a table that is full of other keys fails the remove.
- A survey that failed was first passed over if the prefix had no values with one copy. But with no reply, the client's map may be too old to say so. The simulator saw a removed value return in 2 seeds of 30, after 1,500 had passed on an earlier build.
- Only a put first counted as a use of a name. A tester brought old items back past a reservation, a `done`, the removal of one key and a load.
- The returning node seemed too full to take in what its stand-ins had stored. With 12 nodes, each 85% kept, the merges moved elsewhere and ended in 6 s, and a sample of the newer values stayed readable. So there is only one direction.

## Costs

- A new node at the address of a member that is down waits for the end of that member's wait, or for `forget`.
- While a node is absent and not forgotten, each `remove_prefix` of a job with such values writes its marks.
- The queue items of a partition are not delivered while it is merged.
- A key that a whole listing left out may come back with its node.
- If a merge is cut short and every node that is up has a part in it, the partition keeps waiting.
