# Mirrors: one fetch for each host

These are the first designs, which mirrored whole objects. [broadcast.md](broadcast.md) has the one that
replaced them.

## The problem

When a model is published, every reader wants the same shards at the same moment, and each shard has
two copies. With 25 readers a host, the same bytes cross each host's link 25 times. On six hosts, a
256 MiB model caused 28 GB of traffic. The publisher shares those links, so it slows too: on separate
machines it took 4.2 to 11.5 s to publish, against 1.6 to 2.2 s with mirrors.

## Options

| Option | State |
|---|---|
| Each reader fetches for itself | Built, and still there as `--transport tcp` |
| The first reader copies the object into its host's node, and the rest read it by shared memory | Built and chosen: `src/client/mirror.h` |
| Hosts also fetch from each other's mirrors | Built later and kept: see [the tree](#mirrors-fed-by-mirrors) |
| More copies of hot keys in the map | Not built. Every overwrite would have to reach them |

A mirror is found by key and version, and must have the checksums of the reader's own lease. That lease
comes from an in-sync copy. So nothing has to tell a mirror of an overwrite or a removal, and the price
is that a dead mirror holds memory until it is evicted. `journal/testing/review.md` has the bugs in the claim
by which readers share a fetch.

## Measurements

`docs/scale.md` at `dfb6289` has the runs on separate machines. These are from one shared 32-core machine under
other load, so the times are noisy. `bench/hosts.sh 6 1GiB RATE` made one publishing host and five
reading ones. The model was 8 shards of 32 MiB. Each cell has two runs, made alternately.

| Links | Readers a host | Slowest reader, mirrors | Without | Gain | GB between hosts, mirrors | Without |
|---|--:|---|---|---|---|---|
| 10 Gbit/s | 25 | 0.96, 1.37 s | 10.4, 8.9 s | 10.8x, 6.5x | 1.41, 1.40 | 28.0, 28.6 |
| 400 Gbit/s, so no limit | 25 | 1.12, 1.18 s | 3.8, 4.0 s | 3.4x, 3.4x | 1.40, 1.44 | 29.6, 27.9 |
| 10 Gbit/s | 1 | 0.61, 0.56 s | 0.62, 0.65 s | 1.0x, 1.2x | 1.36, 1.39 | 1.56, 1.56 |

- Traffic falls 20-fold, but time falls less. Publishing is not sped up beyond its own pace, and every
  reader still copies and checks every byte.
- Where the network is free, the gain is only the cost of TCP over shared memory, and misses 5x.
- The extra copy was expected to cost a lone reader time. It did not show.
- The comparison flatters mirrors a little, since `--transport tcp` also denies shared memory for the
  shards whose copy is on the reader's own host: a third of them here, and a fifth on ten hosts.

## Mirrors fed by mirrors

**How we knew.** On 12 machines, one reader a host took 2.2 s and 25 took 3.1 s, with the reading hosts
more than half idle. Readers take shards in order, so at any moment every host wants the same shard from
the same two nodes. On 60 machines each copy sends it 29 times while the other links rest.

| Way to find a feeder | Verdict |
|---|---|
| A tree computed from the map and the key | Not built. A parent may have no reader at all, or may not have begun, and a child cannot tell which |
| The copy that granted the lease lists hosts as they come | Chosen, in `aa56357`. A host enlists only once it has a claim and room, so a parent is always at work. A host that finishes one shard early is near the root for the next |
| Passing bytes on before a mirror is whole | Not built. A mirror would need checks and grants for a part of itself. It would remove the cost of depth |

The lease still comes from an in-sync copy, and the feeder's checksums must equal the lease's, so the tree
has no part in P6. Any trouble with a feeder sends the rest of the fetch to the copy.

Slowest of 1,475 readers on 60 machines, in seconds:

| | 16 shards of 8 MiB | 2 of 64 MiB, read in pieces of 8 MiB |
|---|---|---|
| No tree, `3d1baa6` | 7.9, 7.2, 7.3 | 17.8, 18.2, 23.9, 24.3 |
| One time limit for every feeder, `aa56357` and later | 5.5, 6.5, 6.1, 5.5, 6.0, 5.9 | 19.8, 20.5, 10.2 |
| The limit times the depth, as in `50e2925` | 5.8, 5.6, 5.2, 5.3, 6.1, 5.7, 5.7 | 11.4, 12.5, 9.3, 13.6 |

- The first tree gave large shards nothing in two runs of three. Every host began to wait at the same
  moment with the same limit, so the deep ones would all give up together and crowd the copies. Nothing
  counted those, but scaling the limit by depth halved the time.
- The gain is 1.3x and 1.8x, far less than the 29 sends against about 8 suggest. Publishing alone takes 2 s,
  one reader a host takes 4.1 s, and a level is only as fast as its slowest machine.
- With 64 MiB buffers, both designs took 15 s, and the machines started 4.8 s late. The likely cause is
  first touches of 1.6 GB of buffers on each. Those runs say nothing about the tree.
- A fan-out other than two was not tried.

## The exact rules in 0.4.0

A mirror holds what the reader wants of one MiB of the object. It is evictable, and is found by the key, version and checksums of the reader's own lease. That lease still comes from an in-sync copy, so a mirror cannot make a read stale.

For each piece, the object's node names a host that already has it and is feeding at most one other, so the holders multiply with every transfer and a busy host is asked less. If that source fails or is slow, the reader asks for another, and in the end reads the object. A reader that waits for [weights](../../docs/guides/weights.md#how-the-bytes-travel) mirrors their shards as they appear.
