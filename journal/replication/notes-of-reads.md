# A stand-in keeps notes of reads

## The problem

A read is acknowledged only once it is on `copies` machines. While a node is away, the second machine is a stand-in that may lack the value. If the head is then lost, the value comes from the old copy, with its old tally.
So a count brought its value along. On nodes that are nearly full it did not fit, and such reads were used and never confirmed. A count also waited behind the fill of its own value.

## Options

| Option | Verdict |
|---|---|
| Refuse the count before the tally changes | Not built. A value with `reads=2` could then never be consumed, and consuming values is what makes room |
| Note the read in the log of writes | Not built. The log turns over in minutes, and a stand-in may stay full for hours |
| **Note it in a tombstone** | Chosen. It is in the segment, travels with a layer, and is swept once the partition is whole |

A note's key has the hash of the value's key, the value's version and the count's id. So a key's notes lie at its position, and need no index. With the id, a reader that sends its count again is still answered exactly.
Notes share the limit of recorded misses. Past that, or with over 2,048 reads or a spent lease in the tally, the count brings the value along as before.

## Passing a fill was tried, and undone

With notes, a count need not wait for its value's fill. The fill lends it the key, and any other write still waits. The joiner then has a note, or a tombstone for a last read, when the value comes.
No checkpoint's page goes by meanwhile, since it would drop that tombstone.

The simulator then found a consumed value that came back (`--moves`, seed 18, at `da307635`). A last read passed a slow fill, and the joiner kept its tombstone. The old copy was then written off within the same term, so the tombstone could go, and the fill was stored after it.
A joiner keeps tombstones only while an old copy is behind, and nothing ties that to the fills in flight. So a count waits for its value's fill again, and the simulator's rule that no two operations on a key may cross has no exception. If the fill takes over 10 s, the get ends [unconfirmed](an-unconfirmed-read-is-an-error.md), which is no wrong answer. `reads/counts_behind_a_repair_give_one_value_to_every_reader` shows that wait, and fails outright on a reader too many.
