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
- That is also why reads took 32 s. Six partitions had one copy in the rack, and their other was probably out as slow just then.
- etcd used a whole core throughout.
- At this low rate an object cost 791 µs of CPU and 81 packets, against 240 and 62 in the closed loop.

## The second question

Nodes now serve on the word of [sponsors](sponsors.md), [little grows with their square](nothing-quadratic.md), and busy ones are seldom left out. None of that has met more than 48 real nodes.
So: does the same start of 13,000 clients now take no node out, what do the same faults cost, and what is the ratio to memcached among 250?
