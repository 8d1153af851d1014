# Sharded weights: who agrees on what

## The problem

`publish` raised on a DTensor, and two ranks that published one name left one rank's half. A killed
publisher's shards held their room for two minutes. After a cluster was rebuilt, its versions began
lower, and `fetch(newer_than=)` gave `None` for ever.

## How ranks make one set

| Option | Verdict |
|---|---|
| Each rank stores its part under the step, and the last one commits | Not built. It never blocks, but a run that dies after rank 0 has stored step 5 leaves that part for the next run's rank 1 to complete. The step does not tell two runs apart |
| Agree on an ID through the process group | Not built. Other frameworks have none, and a collective cannot tell that a rank has skipped a step |
| Rank 0 posts a new call, and only ranks that answer that call take part | Chosen: `_weight_ranks.py`. A dead rank cannot answer a call that was made after its death |

The price is that `publish` blocks until all ranks are in, and needs `step`. In return the leader sees every
rank's shapes before a byte is stored, so gaps, overlaps, replicas and tied tensors are settled in one place.

## Fetching columns of row shards

A read was a range, checked in chunks of 64 KiB, so a quarter of each row cost the whole row.

| Option | Verdict |
|---|---|
| Store tiles | Not built. The publisher does not know the samplers' cuts. A 1 MiB tensor has only 16 chunks, so thirds of it would cost far over 1.1x. Both sides would copy every byte once more |
| Ask the fetch server for each run | Not built. No checksum covers part of a chunk |
| The node checks the chunks, picks out the runs and sends a new CRC | Chosen: `Gather`. It is exact for any cut, and publishing copies nothing. A range that is 31/32 wanted is still fetched whole |

The node reads and checks each MiB once for every different slice of it, on a control thread. Mirrors keep
that to about once for each slice, however many samplers there are. The test of halves, thirds and eighths,
by rows and by columns, holds the bytes fetched within 1.1x of those kept.

## One version for a sampler's ranks

A pin key that `publish` respects was considered. It must outlast its holder by a ttl, so frequent
publishing would pile up pinned sets. Instead each rank leases its shards, the ranks compare versions, and
they start again if those differ. Leases already keep a replaced set's bytes, so nothing new is stored.

## Readers that start early

Filling `into` before the commit would save the last local copy. But a trainer that died would leave a
sampler with half of each version and nothing to fetch. So early readers fill only their host's mirrors.

## A killed publisher

The claim now lasts 2.5 s, and a thread renews it. It can be that short because a claim decides nothing: the
set's verdict does, and a live publisher loses only if another begins while it is silent. A new publisher waits
until each other claim has been renewed or has run out, and then frees the dead. Waiting only on `Full` was
considered, but a put with `wait=60` would then queue for a minute with nobody freeing anything. The test
with room for 2.4 sets takes 2.8 s in all.

## Versions after a rebuild

Versions from the wall clock fail when the clock steps back. But the current set never goes back, so any set
other than the caller's own is newer, and the comparison is now `!=`. It fails only if a rebuilt cluster gives
the very same number, which counts in steps of 16 µs.

## Slots

Sets were listed in 64 numbered slots, since listing a prefix walked every key. One slot in a partition with no
copy up then stopped all publishing. A prefix now lists in 2 to 3 ms on six nodes, so a slot is named by its set,
and the lock that kept two collectors from emptying a reused slot is gone.

## A wrong guess

Pinning every lease during each batch was expected to renew them all. A batch can end before the renewal is sent,
and the old test of a slow read caught that. A reader's leases are now renewed for as long as it holds the set.
