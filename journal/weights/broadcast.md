# Broadcast: weights at the speed of the links

The figures up to [60 machines](#on-60-machines) are from `bench/hosts.sh` through `leasehold.weights`, on a 32-core machine that others kept at a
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

Gloo's `broadcast`, with one rank on each host, took 19.0 and 19.5 s: its root sends the model four times.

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

## On 60 machines

VMs of 2 cores at 200 Mbit/s took 1.5 passes for 128 MiB, with two readers each, where namespaces took 1.2 to 1.3. The publisher sent 1.3 models, and the
guess was that it fed other hosts. A trace of every link showed otherwise. Its puts ended at 1.1 passes, and its excess was mostly retransmission: 12 puts at once, and not 24, cut
it to 1.06. The readers were the limit. They received at 75% of their links' rate, since each had 64 pieces on their way and a piece took 0.73 s.

Each figure is one round, with the settings of `c755d6c` and `b1eacae`.

| Change from 1.55 to 1.58 passes | Passes | |
|---|---|---|
| 128 pieces on their way, or 256 | 1.50, 1.51 | 128 kept |
| No separate round trip for the stamp | 1.53 | Kept for pieces of 128 KiB |
| A holder feeds two hosts at a time | 1.48 | Kept |
| 12 puts at once | 1.51 | Puts then took 1.3 passes |
| Shards of 512 KiB | 1.61 | |
| Shards of 128 KiB, and 256 pieces | 1.43 | Kept. With 512 MiB, it gave 1.30 against 1.37 |
| The four that were kept | 1.38, 1.38, 1.46 | `fcbdd46` |
| Prefer the feeder that has sent least of late | 1.73 | Likely because every object's node picks the same hosts, from old news |
| Prefer the one with the fewest transfers under way | 1.59 | |
| Cubic, not BBR | 1.60 | |
| Packets of 9,000 bytes, not 60,000 | 1.52, 1.51 | The guess was that large packets overflow the links' queues |
| Shards of 64 KiB | No end in 70 s | They are not mirrored, so every reader asks the same two nodes at once |

### Two fixed trees

Trees in order of arrival differ for every piece, so they keep the swarm's cold connections and uneven load. `b1eacae` builds true ones. The hosts that wait in time find each
other, and form one heap for even shards and the opposite heap for odd. Each sends exactly what it receives, to two fixed children, and falls back on the swarm if a parent is late.

| | Trees | Swarm, in the same session |
|---|---|---|
| 60 VMs, 256 KiB; 1, 2, 3, 6 or 64 reads from a parent at once | 1.89, 1.54, 1.62, 1.69, 1.70 | 1.50 |
| 128 KiB | 1.48 | 1.46, 1.38 |
| 256 KiB, with packets of 9,000 bytes | 1.48, 1.46 | 1.46 to 1.52 |
| 16 namespaces | 1.15 to 1.24 | 1.10, 1.12 |

They were expected to give 1.23. But links ran at 75% to 80% here too. A tree has no slack: what one edge loses, its whole subtree loses for good, and the swarm takes another path.
They were also a second mechanism, so they are gone.

### The roofline

Plain sockets that pass bytes along a chain of the same 60 VMs, as they arrive, took 1.14 and 1.19 passes. That has no second copy, commit or checks, and one slow host stops it.

The swarm must keep uplinks 98% busy with transfers that meet at random, and it reached 86% to 87%: at any moment the busiest tenth of them were full, and the idlest tenth under 70%. That is
1.2 passes. Filling the pipeline costs about 0.6 s, and the last leases and stragglers 0.4 s, whatever the model. So 128 MiB takes 1.39, and 512 MiB takes 1.28.

## C++ had only half of it

`leasehold bench weights` took 5.7 to 11.9 s. It had its own copy of the following and the spare keys, read 16 MiB at a time, and timed its comparing of every byte. A C++ program would have had to
write the same. Exporting the parts was the smaller change, but it would have left two kinds of set. So the sets, their commit and the following moved to `src/weights`, `0ceb6c0`, and the parts are
private. The benchmark now takes 5.3 s, with its last comparison untimed.

Readers that begin after the commit took "2.2 passes", of which the first is the publishing. From the commit it was 1.09 to 1.16. It is now 1.30 to 1.55, measured on a busier machine, and the smaller shards may
be the cause.

## The slow host again

With smaller shards and more pieces, a host at a tenth of the speed made nearly every other reader fail. Its readers' transfers starved its node's links, so writes stayed in flight for over 10 s.

| Change in `898f466` | Effect |
|---|---|
| The manifest says which key holds each shard, from the writers' receipts. A reader that waits outlasts `Unavailable` | Sound readers finish. Before, they asked for a shard's first key, where an abandoned put could be stuck |
| At most 16 transfers for each reader | Not enough with four readers: `publish` took 15 s, and later puts hung |
| Eight at first, and fewer while each gets under 5 Mbit/s | No reader has failed since |

The goal of 2 s is missed. At loads of 30 to 290, the others lost under 1 s twice, and then 2.1, 2.2, 2.5, 5.1, 8.1 and 9.5 s. The code before `0ceb6c0` lost 2.8 s in one run that day.
With shards of 256 KiB, four runs lost under 1 s. One run of each size was cut off unfinished, on a starved machine. So shards of 128 KiB probably cost this what they gained on the VMs.
In one traced run, the reader that prefetched for its host ended about 0.7 s after the others there, since it waits for its helpers.

Nor are 60 namespaces settled. At loads of 170 to 340 they took 1.5 to 2.4 passes, and once 4.1, in 2 tensors or 32. The older code took 1.2 to 1.7 that day at a load of about 50. Smaller shards cost more CPU, which
60 hosts on 16 cores lack.

## Back to shards of 256 KiB

`dd491e9` made the smallest shard 256 KiB again, for the slow host's sake. The price was expected to be what 128 KiB had gained on the VMs, about 0.1 passes. Both sizes were then run on an
idle 32-core machine, and on a new set of 60 VMs. No read was wrong.

| 16 namespaces; each figure is one run | 256 KiB | 128 KiB |
|---|---|---|
| The round before the fault, s | 5.16, 5.21, 5.30 | 5.19, 5.30, 5.18 |
| What the others lost to a host at a tenth of the speed, s | 0.2, 0.5, 1.5 | No end, 1.1, 1.6 |
| `publish` in that round, s | 5.7, 5.5, 24.6 | No end, 6.5, 7.4 |

The run with no end was cut off after 65 s, where most take about 20. So a starved machine is not needed for that. It printed nothing for the round, so whether a reader or only `publish` was stuck is
not known, nor that 256 KiB rules it out. Three runs each favour 256 KiB, but by less than the loaded machine did.

| 60 VMs, all of one set; passes in each round | 128 MiB | 512 MiB |
|---|---|---|
| 256 KiB, `dd491e9` | 1.70, 1.55, 1.53; later 1.57, 1.55, 1.53 | 1.64, 1.65, 1.70 |
| 128 KiB, `98fc9e9` | 1.61, 1.53, 1.58 | Not run: its shards are 256 KiB either way |
| The programs of the earlier VM runs, from before `898f466` | 1.66, 1.60, 1.53 | 1.64, 1.64 |
| Those, on the earlier set of VMs | 1.37 to 1.41 | 1.28, 1.28 |

The first row looked like a cost of 0.15 passes. But 512 MiB had lost more, with unchanged shards, so the next guess was the limit on transfers of `898f466`. The old programs refuted both: they were
as slow here. **So 256 KiB cost nothing that these VMs could show, and the set of VMs matters more than the shard's size.** It may still cost 0.1 passes on a faster set.

Why this set was slower was not found, and the chain of plain sockets was not run on it. Publishing alone took 1.44 to 1.50 passes for 128 MiB, and the publisher sent 1.17 to 1.30 models. With no reader at work,
it took 1.17 to 1.25. A larger model did not help, so the loss is in the steady rate, not in filling the pipeline.

| Other runs | With 256 KiB | Before, with 128 KiB, on a busy machine or the earlier VMs |
|---|---|---|
| 16 namespaces, in 32 tensors and in 2; passes | 1.19 to 1.21 for both | 1.18; 1.18 to 1.38 |
| The same from C++ | 1.38, 1.25, 1.26 | 1.23 to 1.25 |
| Readers that begin after the commit | 1.42, 1.45, 1.30 | 1.30 to 1.55 |
| 60 namespaces, in 32 tensors and in 2 | 1.20 to 1.21 for both | 1.5 to 4.1 |
| 60 VMs, in 2 tensors | 1.62, 1.54, 1.66 | 1.38 to 1.42 |
| 60 VMs, from C++ | Not run | 1.40 to 1.47 |
| 60 VMs, readers that begin after the commit | 1.60, 1.68, 1.60 | 1.62 to 1.72 |
| Eight publishers and quarters, over the busiest link's time: 16 namespaces; 60 VMs | 1.19, 1.18, 1.21; 1.64, 1.47, 1.46 | 1.07 to 1.21; 1.20 to 1.38 |
| What the others lost to a killed host, s | 1.3, 1.0, 2.6 | 1.5 to 2.0 |
| Put p99 of a relay beside 2 GiB on three hosts, whose shards are 1 MiB either way, ms | 319, 587, 139, at 31,000 puts a second | 128, 87, at 25,000 |

So 60 namespaces are as quick as 16, once the machine is idle. Late readers are no quicker with larger shards, so the shards were not why they slowed from 1.09 to 1.16. The goal of 1.3 passes is
met in namespaces through Python, and missed on the VMs. That of 2 s is met for a slow host, and missed once in three for a killed one. [The causes](broadcast-faults.md) were found later.

## Why VMs take 1.5 passes

The chain was the wrong roofline. `bench/python/plain_links.py mesh` is the swarm's pattern with all else taken away: every host has the whole model already, and pulls it in pieces of 256 KiB from hosts drawn at random.
Its time includes connecting. Each figure is one run on 60 VMs at 200 Mbit/s, with 128 MiB.

| Passes | First set of VMs | Second |
|---|---|---|
| Chain | 1.16, 1.20 | 1.17, 1.15 |
| Mesh, 8 pieces at a time: the slowest host | 1.52, 1.45 | 1.52, 1.45 |
| Its median host | 1.31, 1.31 | 1.30, 1.29 |
| 5 at a time, or 32: the slowest | 1.53; 2.63 | |
| 8, each paced at 20% of the link; 16 at 6% | 1.39; 1.58 | |
| Leasehold, before [the fixes for faults](broadcast-faults.md) | 1.61, 1.53, 1.49 | 1.68, 1.62, 1.55 |
| After | | 1.58, 1.53, 1.56, 1.59 |
| Before, with at most 12, 8 or 5 transfers for each reader | 1.63, 1.58; 1.78, 1.68; 1.94, 1.90 | |
| Readers that begin after the commit | 1.66, 1.61 before | 1.96, 1.62, 2.08 after |

So transfers that meet at random cannot reach 1.3 on these links, and the swarm is within 0.15 passes of them, with its second copy, commit and checks. Small windows leave links idle, and large ones lose packets.
In a traced round the puts ended at 1.24 passes. The rest was the last pieces, and the commit's and the leases' round trips, at 0.2 to 0.3 s each through full queues.

Two things are not explained. With 512 MiB the median reader takes 1.60 passes, where the mesh's takes 1.30 for 128 MiB. And the slowest late reader took about 2 passes in two rounds of the second set, though the median
one took 1.38 to 1.48, as on the first. The older build was not run so on that set, but in turns on 16 busy namespaces it took 1.32 to 1.54, and the newer 1.30 to 1.51. In 16 namespaces at 500 Mbit/s, the mesh's slowest host takes 1.28 to 1.46, which is what late readers take there.

## Beside a relay

The expectation was that links with room would be enough. They are not: the broadcast is a closed loop, so it fills whatever is narrowest, which is then the nodes' threads and their connections to each other.
These are three hosts at 100 Gbit/s on 16 busy cores, with a relay at half its peak, whose put p99 alone was 12 ms.

| Puts and pieces on their way | Put p99, ms | 2 GiB took, s |
|---|---|---|
| 24 and 128, as kept | 128, 87 | 1.2, 1.3 |
| 4 and 8 | 47, 21 | 2.5, 1.4 |
| 2 and 4 | 68, 27 | 3.4, 2.5 |

Small windows do not reach 10 ms, and slow links need large ones. [Later runs](broadcast-beside-relay.md) tried the other designs.

## Mooncake Store

It listens on every address, so it may run only where there is nothing but loopback. `bench/peers/weights.sh` makes a host of each user there, with a source address and a class of its own. A packet is
classified once, so only sending is limited. Mooncake's readers poll for parts in order. With one copy, parts of 1 MiB and 16 threads were best, at 1.9 to 2.0 passes. Parts of 256 KiB or 4 MiB, or 64 threads, gave 2.3 to 2.9.

## A measurement that was void

For a few runs the model crossed 16 hosts in 0.6 s. Nodes had begun to put a socket in `/dev/shm`, which the namespaces
share, so every client used shared memory. The benchmark prints each link's bytes, which showed it at once.
