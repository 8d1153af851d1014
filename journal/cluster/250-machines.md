# 250 machines

## The first question

`put_under` has run on [60 machines](../speed/whole-placed-puts-on-sixty-machines.md), and [256 nodes](256-nodes.md) only on one machine, with no load and 1,024 clients at a time.
One machine has too few process ids and cores for more. So, before membership is changed:

1. What share of its rate among 60 does a machine relay among 250, by reference, and where does the rest go?
2. Are 13,000 clients that start together served in 30 s, with no node taken out?
3. What do a slow link, a kill, and a rack's cut, repair and return cost the other machines?

## The first series

**A machine relayed 1,586 and 1,662 a second, about 78% of its rate among 60. Outside the cut rack nothing was wrong, failed or lost. But the clients' start took about 15 nodes out.**
A model ran this at `52432dbb`, on 250 VMs of 2 cores in 16 racks, with etcd on one of 4. Their processors differ, and their packets pass through a tunnel in user space.

```sh
MIB=768 FORM=35 FILL=100 SLOT=50 LEAD=30 OPTIONS="--writers=8 --readers=12" bench/series.sh START 1 leasehold,reference leasehold,reference,--seed=0 \
  leasehold,reference,reads,--writers=20,--readers=32,--rate=400,--timeline=true,--duration=130s,slot=180
```

| Where a machine's two cores went in the closed loop, by `perf` on one of them | Share |
|---|--:|
| The tunnel, and the kernel's workers for its device | 53% |
| Readers | 10% |
| The node | 10% |
| Writers | 2% |
| Idle, or kept back by the host | 19% |

So on these machines a store's rate follows its bytes and packets. A byte of ours crosses as many links as one of memcached's does, when that is placed alike.

The last run had 13,000 clients, `reads=`, nodes that were 98% full, and 400 puts a second from each machine. Each row is the worst second of the 232 machines that had no fault.

| | Put p99, ms | Read p99, ms | Slowest read, s |
|---|--:|--:|--:|
| No fault, from 44 s to 68 s | 238 to 375 | 209 to 405 | 2.2 |
| One link has 100 Mbit/s for 15 s | 705 | 566 | 3.1 |
| A node is killed | 287 | 222 | 0.7 |
| A rack of 16 is cut off | 940 | 2,181 | 32 |
| It is repaired around | 738 | 526 | 18 |
| It returns | 1,720 | 1,921 | 6.2 |

The rate of puts never fell by more than 3% over 4 s.

- Every client was served within 30 s. Each began by dialling every node, which left 20,000 sockets on a machine.
- In those three minutes 29 nodes were told to head nothing and 11 were left out as slow, though one link was slowed. The fill with named keys had as many. The map had 828 edits in 7 minutes.
- Six partitions waited for the rack, probably since their other copy was out as slow just then. We took that for the cause of the reads of 32 s. But a call gives up after 10 s, none failed, and the second series had the same reads with no such partition. They are probably keys that the rack's couriers could hand over only after the cut.
- etcd used a whole core throughout.
- At this low rate an object cost 791 µs of CPU and 81 packets, against 240 and 62 in the closed loop.

## The second question

Nodes now serve on the word of [sponsors](sponsors.md), [little grows with their square](nothing-quadratic.md), and busy ones are seldom left out. None of that has met more than 48 real nodes.
So: does the same start of 13,000 clients now take no node out, what do the same faults cost, and what is the ratio to memcached among 250?

## The second series

**Again nothing was wrong, failed or lost outside the rack, on the 231 machines that reported. But the clients' start was worse: 40 nodes were down at once.** These were other VMs, at `4ba6d1fc`, with the same faults and load.

| | First series | Second |
|---|--:|--:|
| Nodes taken out while 13,000 clients start | About 15 | Over 40, of which 16 left partitions waiting for a few seconds |
| Left out as slow, during the faults | 11 | 3 |
| Told to head nothing, during the faults | 29 | 49 |
| etcd's CPU with no clients starting, in cores | 0.85 to 1.3 | 0.42 to 0.67 |
| Worst second's put p99, ms: no fault | 375 | 1,040 |
| With the slow link | 705 | 1,627 |
| With the kill | 287 | 537 |
| With the rack's cut | 940 | 1,434 |
| With its return | 1,720 | 885 |

The calm waits differ as much as those of the faults, so these say little about the change. The rate of puts never fell by more than 5% over 4 s.
The rack's 16 nodes were marked down over 2.5 s, in a cut that itself took about 4 s to come into force.

The start is the finding. Each machine's two cores are then starved for seconds. Our guess is that sponsors made it worse: a stall of 0.85 s now costs a node its place, where it was marked down and up again.
The next try should be to take no node out for silence while many are late at once, and to test it with every host starved together.

The later runs of that series gave no report, for two reasons.

- Our script passed `--rack` to memcached too.
- Every run of Leasehold's overran its slot. One machine was sick from then on. Couriers wait 10 s for a silent machine, and the slot had 8 to spare, which probably explains it.

## Beside memcached

**By reference, a machine relayed 2.2, 2.0 and 2.7 times what hashed memcached did, and 0.85 of memcached placed alike. That is 87% of its rate among 60, on other VMs.**
A third series ran on the same machines and build, with a new cluster, no faults, slots of 54 s and closed loops of 8 s. Every machine reported.

| | Relayed a second for each machine | Put p99, ms | CPU µs | Wrong; failed; lost |
|---|--:|--:|--:|--:|
| By reference | 1,678, 1,696, 1,660 | 839, 839, 835 | 246, 238, 239 | 0; 0; 0 |
| memcached, hashed | 772, 835, 621 | 2,231, 1,602, 3,540 | 235, 224, 246 | 0; 0; 0 |
| memcached, placed alike | 1,968 | 835 | 133 | 0; 0; 0 |
| `copies=1` | 2,630 | 277 | 162 | 0; 683; 5 |
| memcached with one copy | 3,181 | 221 | 98 | 0; 0; 14 |

The goal of three times hashed memcached would take 2,300 a second, which is more than memcached relays when it is placed alike. [The tunnel's bytes](../speed/one-copy-and-both-copies-on-sixty-machines.md#the-roofline-here) are the limit for both.

The failures of `copies=1` were on 18 machines, and each one's first said that the only copy's node was down. No fault was injected, so a busy node was probably marked down for a moment. Its readers heard so at once, where a short wait would have served them.
