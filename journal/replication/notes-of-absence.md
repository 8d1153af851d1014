# Plain objects that only a restarting node has

## The problem

A model tester filled four nodes with plain objects, restarted them in turn, and listed an unrelated prefix while each was away. 2% of the objects were gone, with no put
and no eviction. The guarantee of a rolling restart had been reworded to allow it.

Copies evict apart, so the oldest objects are on one copy only. A returning copy keeps those while the head's [record is unbroken](../bugs/bug-restart-of-full-tables-evicts.md).
A listing waits for a checkpoint, so that [no merge brings back what it left out](../bugs/bug-unlisted-key-came-back.md), and every page broke the record. So did every `remove_prefix`,
and the checkpoints that ordinary misses and removes bring on.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| A listing records nothing, as in 0.2.0 | A key that it left out comes back, which is a wrong answer |
| A listing is partial while a copy is away | The head cannot know which prefixes it has evicted from. So on full nodes every listing would be partial in every restart, those of kept keys too |
| Pages that speak of one prefix | 1 KiB in each partition for each prefix, so a job that lists each step's soon needs a whole checkpoint. It does nothing for misses, and changes the segment |
| An eviction is sent to the other copies | There would be no such objects, since they would have been lost sooner. It adds messages to every put of a full node |
| A stopping node hands over the keys that only it has | It must first compare all of its keys, and a crash gains nothing |
| **The head notes in memory what it has called absent** | Chosen. Merges go by the pages as before, and no format changes |

A note is a hash of a key whose tombstone a page replaced, or whose miss rested on a page, or of a prefix.

Two things had to follow. A head that has sent a page must again leave a tombstone for each eviction, since the page may list the value. And a returned copy no longer drops
a plain, confirmed value because a page lacks it: its check with the head decides.

## Figures

`cluster/listing_in_a_rolling_restart_drops_plain_objects` lists, removes and misses other keys throughout. It lost 68 of 4,130 objects before, and none after.

## When the notes overflow

At first a partition had room for 8,192 keys and 1,024 prefixes, and past that its record broke. The guess was that keys spread evenly, which would allow 550,000 absent keys a second
for a minute. But a group's keys share a partition, and every listing is noted in all of them. So one busy group, or 1,025 listings, cost unrelated objects.

No bounded summary is exact. The head does not know which keys only the absent copy has, so any key might be one. Two different sets of absent keys must then be told apart, and that
takes some bits for each key. At a bound, the head can only drop unrelated objects, let absent ones return, or refuse.

| Design | Verdict |
|---|---|
| A Bloom filter | It covers more and more unrelated keys as it fills |
| Remember what the head has evicted | It adds to every put of a full node, and has no bound either |
| Refuse for as long as there is an old copy | A repair that cannot end would stop the job for good, for the sake of a lost machine |
| **Exact sets with one large share for the node, and refusal only while the copy is awaited** | Chosen, and the only one built. A repair discards the old copy anyway |

Keys now have 64 bits of a strong hash: with 32, a million notes would cover one unrelated key in 4,000. A shard keeps each prefix once, with a bit for each partition.
By arithmetic, 256 MiB holds at least 13 million keys or 140,000 prefixes.

## Full notes during a repair

One case is left. The notes are full, the absent node's `--rejoin-wait` is over, and it returns before its repair ends. It then drops the plain objects that the head had evicted.
That is an eviction which takes effect late, and bounded memory forces it.

**It is an eviction.** A returning copy drops a value only if the head lacks it. While the record was unbroken, the head lacked a confirmed value only by a write, a miss or its own eviction.
So the object is plain, and a full node has already chosen it by the usual rule. P4 allows that. Release 0.3.0 says so twice: "a plain object that one copy has evicted may go
from the other", and a returning copy drops "all of a partition's if the head can no longer tell".

**No caller can tell it from a quicker repair.** A repair copies what the head has, and its end discards the old copy. Take a run in which the head gives up a partition's notes, and another with
endless notes in which that partition's repair ends at that instant. The same keys are readable in both from then on. So even endless notes would save these objects only from a race that the node may lose anyway.

**It is forced.** Let the head have M bits, and answer every miss, as the promise of service requires. Clients miss a set of n keys out of U. Once there are more than 2^M such sets, two of them leave the
same bits, and some key is in one and not in the other. The old copy may hold that key. If it stays, a key that missed comes back in the first run, against P6. So it goes, in the second run too, where nobody asked for it.
Exact notes need log2(U/n) bits a key at least, about 40 of the 72 that a slot here has. A repair has no bound on its length, so n has none.

| Way round the argument | Why not |
|---|---|
| Refuse misses for the length of the repair | It stops a job for minutes, or for good where the repair has no room, to save objects that the repair's end discards |
| The head remembers the keys that it has evicted, until the other copy says that it has too | Prefixes need the keys' whole text, and the other copy may be the larger, so this has no bound within the head either. It also adds a message to every eviction |
| Both copies evict together | There are then no notes, and the same objects go sooner and always |

`FullNotes` in `src/cluster/continuity_test.cc` pins the edges, with roles taken from real maps. Nothing goes while the node is awaited, or once it is up again. In between no call waits.

## What no design saves

While the only copy is away, a get of such a key or a listing of its prefix must answer. It can wait or fail, which breaks the promise of service through a restart. It can say
that the key is absent and later serve it, which is a wrong answer. Or the key goes. It goes: one copy had evicted it already, and the other was about to.

With full notes and a copy that is still awaited, a listing of a new prefix waits. By the same count, the head could answer it only by giving up that copy's unrelated objects, or by letting a key that it left out return.
Waiting is the one choice that loses nothing, and `--rejoin-wait` bounds it.

## A second failure

The notes [outlast the head's process and its machine](../bugs/bug-notes-ended-with-their-process.md).

## The exact rules in 0.4.0

Copies evict apart, so on full nodes the oldest plain objects are on one copy only. A copy that returns keeps those, and is not sent the ones that it had evicted.
It drops one that a client was meanwhile told is absent: by a miss, or by a listing or `remove_prefix` that would have had it. Every copy in the chain hears of those, so the loss of the head changes nothing.
It drops all of a partition's if no copy can tell any longer, as after a third failure.

Each copy [notes](notes-of-absence.md) those keys in its own memory, about 14 bytes each, and logs up to 1.5 million in its segment for a restart. The notes may take 1/32 as much as `--memory`, or 256 MiB if that is more.
If a head's fill that, listings of new prefixes wait, and [checkpoints](../../docs/failures.md#checkpoints) stop, until the copy returns or its repair begins.
A repair copies only what the chain still has, so from its start what that has evicted counts as evicted. A copy that returns before the end still keeps those objects, unless the notes have filled meanwhile.
