# Plain objects that only a restarting node has

## The problem

A model tester filled four nodes with plain objects, restarted them in turn, and listed an unrelated prefix while each was away. 2% of the objects were gone, with no put
and no eviction. The guarantee of a rolling restart had been reworded to allow it.

Copies evict apart, so the oldest objects are on one copy only. A returning copy keeps those while the head's [record is unbroken](bug-restart-of-full-tables-evicts.md).
A listing waits for a checkpoint, so that [no merge brings back what it left out](bug-unlisted-key-came-back.md), and every page broke the record. So did every `remove_prefix`,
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

A note is four bytes for a key whose tombstone a page replaced, or whose miss rested on a page, and a hash for each prefix. A partition has room for 8,192 keys and 1,024
prefixes, or 56 KiB. Evenly spread, that is 550,000 absent keys a second for a minute. Past that the record breaks, as it used to at once.

Two things had to follow. A head that has sent a page must again leave a tombstone for each eviction, since the page may list the value. And a returned copy no longer drops
a plain, confirmed value because a page lacks it: its check with the head decides.

## Figures

`cluster/listing_in_a_rolling_restart_drops_plain_objects` lists, removes and misses other keys throughout. It lost 68 of 4,130 objects before, and none after.

## What no design saves

While the only copy is away, a get of such a key or a listing of its prefix must answer. It can wait or fail, which breaks the promise of service through a restart. It can say
that the key is absent and later serve it, which is a wrong answer. Or the key goes. It goes: one copy had evicted it already, and the other was about to.
