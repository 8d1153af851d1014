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
These runs were on the same machines and build, with a new cluster, no faults, slots of 54 s and closed loops of 8 s. Every machine reported.

| | Relayed a second for each machine | Put p99, ms | CPU µs | Wrong; failed; lost |
|---|--:|--:|--:|--:|
| By reference | 1,678, 1,696, 1,660 | 839, 839, 835 | 246, 238, 239 | 0; 0; 0 |
| memcached, hashed | 772, 835, 621 | 2,231, 1,602, 3,540 | 235, 224, 246 | 0; 0; 0 |
| memcached, placed alike | 1,968 | 835 | 133 | 0; 0; 0 |
| `copies=1` | 2,630 | 277 | 162 | 0; 683; 5 |
| memcached with one copy | 3,181 | 221 | 98 | 0; 0; 14 |

The goal of three times hashed memcached would take 2,300 a second, which is more than memcached relays when it is placed alike. [The tunnel's bytes](../speed/one-copy-and-both-copies-on-sixty-machines.md#the-roofline-here) are the limit for both.

The failures of `copies=1` were on 18 machines, and each one's first said that the only copy's node was down. No fault was injected, so a busy node was probably marked down for a moment. Its readers heard so at once, where a short wait would have served them.

## The third question

The editor was then made to [wait longer while the whole cluster is late](late-all-over.md), which only a simulator had tried. And both runs with faults were at a quarter of the peak rate.
So: does the start of 13,000 clients now take no node out, what do the faults cost at about 70% of the peak, does a paused node's failover still come in time under that load, and do reads of `copies=1` stop failing?

## The third series

**Nothing was wrong or lost, but the answer to the rest is no. Each start took out 17 nodes or more, a paused node kept its place for 5.7 s, and at least 543 calls failed on machines with no injected fault.**
A model ran this at `fe00eb21`, and another read the reports and logs. That build has the editor's longer wait, and lacks the [limit on pings](late-all-over.md#the-nodes-kept-the-link-full).
These were other VMs again, and slower: their hosts kept back 15 to 24% of their time. No memcached ran on them, so the rates compare with nothing above.

The first two runs had 13,000 clients and `reads=`. The closed loops lasted 8 s. The figures are from `bench/peers/breakdown.py`.

| | Machines that reported | Relayed a second for each | Put p50; p99, ms | Read p50; p99, ms | Wrong; failed; lost |
|---|--:|--:|--:|--:|--:|
| By reference, closed loop | 249 | 1,054 | 646; 4,631 | 868; 4,731 | 0; 0; 0 |
| 900 puts a second for 150 s, with faults | 244 | 864 | 134; 32,615 | 201; 10,939 | 0; 26,346; 0 |
| `copies=1`, closed loop | 250 | 2,174 | 34; 394 | 222; 1,678 | 0; 2; 0 |
| The same, with another seed | 250 | 2,139 | 37; 463 | 225; 1,376 | 0; 0; 0 |

Of those failures, 25,803 were inside the rack that was cut off for 25 s. The six machines with no report were among the sickest, and four of them logged failures too.

**The load was 85% of the closed loop's rate, where 70% was meant, and too much for the slower VMs.** A wait includes the time that a call was queued behind its schedule.
Of the 225 machines that reported and had no fault, 40 had a put p99 of over 10 s, and 409,065 of their puts, or 1.3%, were never stored. The slowest put waited for 84 s.
So the table gives the median of those machines' worst seconds.

| | Marked down after | Put p99, ms | Read p99, ms |
|---|--:|--:|--:|
| No fault, from 10 s to 33 s | | 1,367 | 5,771 |
| One link is slowed for 15 s | Never | 1,107 | 5,906 |
| A node is killed | Under 1 s | 734 | 4,010 |
| A node is paused for 12 s | 5.7 s | 1,019 | 5,369 |
| A rack of 16 is cut off | About 3 to 5 s from the start of the cut | 2,349 | 7,785 |
| It returns | | 2,466 | 6,476 |

Only the rack's cut and return stand out from that overload. etcd used 0.74 to 1.15 cores, and the map had 989 edits in under 9 minutes.

The two starts took out at least 19 and 17 nodes, mostly the same slow VMs. A log names only the first few changes of each map. In both, the first went about 17 s after the clients began, so the longer wait probably just ran out. It was [removed](late-all-over.md#the-wait-was-removed).

### Why calls failed

The 543 failures were on 20 machines. On 16 of them, with 376, the first failure named one node. From 75 s into the run, that node logged that it was stalling, and its host kept back 61% of its time. It was left out only 97 s later, after the run had ended.

**Its partner could not answer those calls.** A placed put goes round a silent node, and on 10 of the 13 failing machines that we looked at, no put waited even 7 s. So the failures were very probably reads, though the reports do not say.
A read of a `reads` object needs its head, and its count needs every copy. It can only wait for the node, or for the map to drop it.

Each of three rules could have dropped it.

| Rule | Why it did not |
|---|---|
| It stalls | Among 250, that holds only while at most one other node stalls. From two to seven others did, all that time. It went as soon as one was left |
| It is far slower than the rest | It was demoted twice, once with writes waiting 3.7 s. To go out, it had to have fewer than two near equals, and outlast the longer wait. The logs do not say which it failed |
| It is silent | It was marked down once, and was back in 0.3 s. It reached etcd now and then, and the longer wait may have covered its other absences |

Removing the wait helps with the last two. **The first is left as a known issue: a few sick machines shield each other.**
Its bound was [lowered from twelve](far-slower-than-the-rest.md#on-250-machines) because six partitions had waited out a rack's cut, with their other copy left out. A node that is out also fails every read of its `copies=1` values. We had no further run on 250 machines to weigh those against this.

"Cannot connect" was nearly all from the cut rack, and from one sick machine's own clients.

Both failed reads of `copies=1` were on one sick machine, and said that the only copy's node was down. Seven nodes were left out as stalling during those two runs, and readers do not wait for such a node, which is the likely cause.

## The fourth question

The finished code has no longer wait, and a starved node [watches five members and not all](late-all-over.md#the-nodes-kept-the-link-full). Neither has met this size.
So: what does the start of 13,000 clients cost now, and what do the same faults cost at a rate that the slower machines can bear?

## The fourth series

**All 250 machines reported, and outside the cut rack nothing was wrong, failed or lost. But the two starts of 13,000 clients took out at least 36 and 57 nodes, so that goal is missed.**
A model ran this once, at `548a9009`, on other VMs again. The closed loop relayed 909 a second for each machine, with `reads=`. The run with faults held 720, which is 79% of that, for 140 s on nodes that were 82% full.

Each row is the worst second of the 231 machines that had no fault, and a wait includes the time that a call was queued behind its schedule. The rate of puts never fell by more than 2% over 5 s.

| | Marked down after | Put p99, ms | Read p99, ms | Slowest put; read, s |
|---|--:|--:|--:|--:|
| No fault, in the first 25 s | | 2,651 | 1,560 | 11; 9.0 |
| One link has 100 Mbit/s for 15 s | 13 s | 2,819 | 1,887 | 13; 15 |
| A node is killed | 0.6 s | 1,300 | 1,200 | 6.3; 9.4 |
| A node is paused for 12 s | 1.2 s | 1,091 | 1,082 | 5.4; 7.4 |
| A rack of 16 is cut off | 6.5 to 8.5 s from the order, which takes seconds to come into force | 2,248 | 5,805 | 11; 26 |
| It returns | | 2,751 | 2,517 | 8.9; 16 |

The slower VMs were behind even with no fault, so only the rack's cut stands out, in its reads. The 21,212 calls that failed were all inside that rack.

In each start, over 30 nodes were down at once, and some partitions waited for both of their copies. Nothing failed for it. So the limit on pings did not end the storm, and the removed wait probably had halved the nodes taken out, on other VMs, at the price of failed calls.
What is left untried is to remove the load: every client of this benchmark dials every node as it starts, though one that puts by reference needs few of them at first.
