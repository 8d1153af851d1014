# Shares of a batch

## The problem

A model that tried the queue as a new user ran multi-turn GRPO on it, and met three faults with one cause: a batch could not be seen before it was fetched, nor leave its process.

- Of eight ranks that each took for themselves, the busiest got 1.3 to 3.5 times the mean tokens.
- A `DataLoader`'s workers had to call `done` themselves, and freed 32 of 200 items that were only prefetched.
- A take of 67 MB on the same host took 46 ms, where Ray maps it in 0.5.

## How a share reads

| Option | Why not |
|---|---|
| Pickle the grants | They name one process of one node. A failover or restart between the take and the fetch would fail a live lease |
| A new request that has the head check the claim and grant again | It repeats the lookup path, without its nearest copy, mirrors or retry on a damaged copy |
| **An ordinary get of the keys, and then one question to each head** | Chosen. It costs one more round trip |

The question comes after the read. Parts' keys can be used again by a namesake after `clear`, so a check before the read would leave a gap. If the claim on that version is still live afterwards, the item was there throughout.
The question is a `Hold` that changes nothing. `Finish` carries the claim, and the head checks it under the shard's lock.

## Who keeps it alive

Only the taker renews. Had shares renewed too, a crashed taker's items would stay held by any process with a forgotten pickle.

A head lets a taker that wakes late take its lease up again. For a share that is wrong: its holder may have heard that the lease ended, and the item would then be renewed for ever with no one to finish it.
So a renewal says that it is `shared`, the head never takes such a claim up again once it knows the item's state, and its reply tells the renewer to stop.

I first meant a pickled share to keep its batch from handing back when dropped, which makes a loader's `yield batch[:]` work unaided. But a trainer that leaves its loop would then hold every prefetched item until it exits,
and "dropping a batch hands it back" would have an exception that depends on pickling. `detach()` asks for that by name. Without it the mistake is loud, and loses nothing.

Each unpickled `Client` is a new one, with its own connections and mappings. Shares therefore use one client for each process.

## Views

An item's lease ends at `done`, and arrays outlive that. So a view takes an ordinary read lease by key, which also finds a tail on this host, and compares its version with the delivery's.

The goal for 67 MB was 1.5 ms, three times Ray's. It is missed: a mapped take has a median of 2.9 ms, against about 4.5 for a copy into memory that the process has used before. Those are for two local nodes, on four cores of a busy machine.
That is 23 GB/s, so nearly all of it should be one core's checksum, which Ray does not compute. Leaving the checksum out would weaken what every other read promises.

I tried checking ranges of 1 MiB on up to eight threads. The machine's cores were all taken by other work, so the trial settles nothing, and the change is not in:

| 67 MB, least and median of 20, in ms | One thread | Several |
|---|--:|--:|
| In one item | 2.8, 3.7 | 2.1, 3.4 |
| In 32 | 4.2, 4.9 | 4.6, 5.7 |

`bench/python/queue_takes.py` times it. Try it again on idle cores.
