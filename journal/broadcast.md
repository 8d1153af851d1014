# Broadcast: weights at the speed of the links

All figures are from `bench/hosts.sh` through `leasehold.weights`, on a 32-core machine that others kept at a
load of 25 to 170. Unless stated, there are 16 hosts with 500 Mbit/s links, 256 MiB in 32 tensors, and one reader
on each host. A pass is the model's bytes over the link's rate: 4.29 s. Each figure is one round.

## The problem, and the roofline

The slowest reader took 14.0 to 16.2 s, or 3.3 to 3.8 passes. A mirror was a whole object, so each level of the
tree cost a whole transfer. Each inner host sent the model twice and each leaf never. And `fetch` began only
after the commit.

- Headers take 4.6% of a link, so 1.046 passes is the least possible.
- The publisher's link carries the model once only if others feed the second copy and every mirror. Its own node
  has a copy of an eighth of the shards, and serving each of those to three hosts would add 37%.
- The other N-1 hosts must send N-2 models between them. So their uplinks must be 93% busy at 16 hosts, and 98% at 60.
  Whatever is uneven or idle shows in the time.

## Who feeds whom

In all three, the publisher puts shards of 1 MiB in order, waiting readers mirror each as it appears, and 32 are on
their way to each host. The first two are in `ed25e90`, behind `LH_FAN_OUT`.

| For each piece | Passes | |
|---|---|---|
| A chain, in order of arrival | 1.39, 1.43 | Perfectly even, but 15 hops, each queued behind other pieces. It would be 59 at 60 hosts |
| A binary tree, in order of arrival | 1.32, 1.30 | The trees differ from piece to piece, so this is the many-trees form of two trees |
| Each holder feeds one host at a time, whichever asks | 1.27, 1.26 | Chosen. No host ever waits for one that lacks the piece, and a busy host is asked less |

Since shards are spread by hash, each host also starts with different parts and all exchange them. Passing bytes on
inside a piece was not built: smaller pieces gave the same with no grants on unfinished objects.

## What the rest of the time was

| Change, each on the one before | Passes |
|---|---|
| First version, `0074dcf`: 8 puts and 16 pieces on their way | 1.27, 1.26 |
| 12, 16 or 24 puts | 1.27, 1.28; 1.31, 1.27; 1.32, 1.30 |
| 12 puts, and 24, 32 or 48 pieces | 1.27, 1.29; 1.27, 1.26; 1.26, 1.24 |
| Puts from the client's tasks, not Python's threads, `20b9849` | 1.25, 1.25 |
| Shards of 512 KiB, 64 pieces, 16 puts | 1.22, 1.19 |
| Shards of 256 KiB, 64 pieces, 24 puts, `deae1b1` | 1.20, 1.14 |
| The same with 128 pieces and 32 puts; not kept | 1.17, 1.15 |

The first guess was that the publisher had too few puts on their way, since publishing took 5.3 s. A trace of the
links showed its link full for 4.6 s. The rest was the pipeline's filling and draining, about 50 shards' time, which
only smaller shards shorten. At 60 hosts, with 128 MiB at 200 Mbit/s, the same step gave 1.42, 1.41, 1.41 before and
1.34, 1.25, 1.22 after.

Small shards cost lookups. With four readers on a host, it received 1.12 to 1.16 models, since each reader watched for
every shard. One reader now prefetches for all that want the same, `4a1c5d7`, and that is 1.05 to 1.07.

Gloo's `broadcast`, with one rank on each host, took 19.0 and 19.5 s: its root sends the model four times. Mooncake
Store was not run. It listens on every address, so it is run only where there is nothing but loopback, and these hosts
need links.

## A host at a tenth of the speed

The last host's link is slowed 2 s into a round that otherwise takes 4.9 to 5.5 s.

| Design | Slowest other reader, s | Why |
|---|---|---|
| First version | 41.2 | The host's readers filled its link with mirrors, and starved the puts that it had a copy of |
| A prefetch has a time limit, avoids slow copies, and stops after 8 failures in a row, `4a33e1d` | 8.0, and 11.5 later | An eighth of the shards still had to enter that host, and half of those to leave it |
| A late put is made again under a spare key, `5754d28` | 6.6 | Both keys hold the same bytes, so a reader takes either and the manifest need not say |
| Smaller shards, and a window that shrinks in place of the stop, `deae1b1` | 5.8, against 4.9 | |

The stop was a mistake. On 60 hosts and a starved machine, sound hosts took themselves for slow, and the slowest took 1.9
to 2.4 passes. Some also timed out on their own node, took it for failed, and received 1.55 models.

A host that is killed, with its link cut, cost 0.8 s in the first version and 0.8 to 1.7 s in the last. A set's manifest and verdict
have no spare keys. If the dead host has a copy of one of those, the commit waits for the failover.

One run on 60 hosts failed outright: a node could not tell what a retried put had done. Such a put now goes under a spare
key too, `8492c4b`.

## What is not settled

- `leasehold bench weights` on the same hosts (`bench/weights_native.sh`) took 5.7 to 11.9 s in nine runs. Its 60 readers
  also compare every byte within the timed part. In the traced runs the links were idle for the last 0.5 to 2 s, and in
  the slow ones never full, so the busy machine is the likely cause. That was not shown on an idle one.
- With whole shards of 16 MiB and plain gets, it took 11.1 s in one run. Plain calls do not overlap a put and its readers.
- A relay beside it was not measured in a way that counts. On one node at 10,000 puts a second, put p99 was 4.7 and 5.9 ms
  with small parts, and 6.8 ms and 2.3 s with whole shards. On 16 hosts at 5 Gbit/s, where cores were the limit, it was 101 ms.

## A measurement that was void

For a few runs the model crossed 16 hosts in 0.6 s. Nodes had begun to put a socket in `/dev/shm`, which the namespaces
share, so every client used shared memory. The benchmark prints each link's bytes, which showed it at once.
