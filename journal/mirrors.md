# Mirrors: one fetch for each host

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
| Hosts also fetch from each other's mirrors | Not built. A shard's two copies still serve every host, so their links will be the limit with many hosts and few shards |
| More copies of hot keys in the map | Not built. Every overwrite would have to reach them |

A mirror is found by key and version, and must have the checksums of the reader's own lease. That lease
comes from an in-sync copy. So nothing has to tell a mirror of an overwrite or a removal, and the price
is that a dead mirror holds memory until it is evicted. `journal/review.md` has the bugs in the claim
by which readers share a fetch.

## Measurements

`docs/scale.md` has the runs on separate machines. These are from one shared 32-core machine under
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
