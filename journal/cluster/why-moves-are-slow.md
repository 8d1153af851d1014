# Why a move makes calls slow

At `3f245ef8`, a join or a drain under load made put p99 12 to 40 times worse, and took 100 to 400 edits of the map. A model looked for the cause with [the rig for moves](../testing/moves-under-load.md).
Another then [changed four things](#what-was-changed). **The goal of 3 times calm was met in one run on slow links at half of the peak, and is missed on loopback.**

The first runs are single ones: three nodes join twelve of 256 MiB, under 3,000 puts a second with `reads=`. Nodes, etcd and clients shared 4 cores of a busy machine, in a build at `-O1`.
So take the ratios, and not the times. The counts come from a line that the editor logged for each edit, which was not kept.

## It is not the bytes, and not the handovers alone

| Trial | Seconds | Edits | Handovers | New terms | Some handover is open | Put p99, ms: calm, move | Read p99, ms: calm, move |
|---|--:|--:|--:|--:|--:|--:|--:|
| As it is | 12 | 152 | 2,489 | 9,524 | 42% of the time | 27, 960 | 21, 1,460 |
| `--repair-rate 16MiB` | 10 | 115 | 1,986 | 7,542 | 58% | 43, 872 | 33, 1,552 |
| No handover to put the donor last | 5 | 53 | 498 | 5,673 | 9% | 52, 864 | 54, 1,804 |
| Both | 10 | 104 | 478 | 5,910 | 3% | 36, 734 | 29, 2,517 |
| A handover's edits are spaced as others are | 10 | 125 | 2,276 | 8,809 | 43% | 38, 1,116 | 27, 2,567 |

The first guess was the rate of repair, and the second was handovers, which refuse writes. Neither trial mends p99. What all five share is 10 to 13 edits a second.

## Each edit costs every node a pass over the whole map

| Cores in use, by `perf` | Calm | In the join |
|---|--:|--:|
| The nodes' `membership` threads, which adopt maps | 0.06 | **0.77** |
| etcd | 0.21 | **0.49** |
| Their `timers` threads, which send fills | 0.05 | 0.13 |
| Their `control` threads, which serve calls and take fills | 0.96 | 0.81 |
| Readers and writers | 0.66 | 0.43 |

So edits took a whole core, and sending the data under a tenth. That is about 5 ms of each node for each edit, the editor's planning included. The profile's leading functions of ours are `Replica::assume`, the copying of `Partition`, `role_in` and `PublishedMap`.
An edit changes about 60 of the 4,096 partitions. But a node copies and publishes the whole map, and works out anew its role in each partition that it holds, with each shard locked in turn. Clients are woken to fetch it too.

Of 405 calls that took over 0.3 s in a join and a drain, the median took 0.37 s and the slowest 1.2 s. 69% of their time went in requests, and 21% in pauses between retries. Their last setbacks:

| Setback | Calls |
|---|--:|
| The client's map was old: wrong node, or wrong term | 190 |
| `Busy`, as in a handover | 86 |
| A write or a fill of the key was in flight | 48 |
| None | 81 |

A batch of 64 meets a changed partition in most edits, and then needs the map and another round. On cores that the edits have filled, each round is slow. Callers that block then queue, which turns 0.4 s into a p99 of 1 to 3 s.
On machines of their own, the 5 ms would not starve other nodes, but the rounds would remain. That was not measured.

## Why there are so many edits

- A move is up to five edits of its partition: add the joiner, begin and end a handover, mark the joiner in sync, and drop the donor. Putting heads in order adds more.
- Nothing batches them. A member may have an eighth of its share in flight, and each fill that ends is reported at once, so every edit ends a few moves and starts a few more. Edits are 2 ms apart for each member, and not at all while a handover is open.
- 14 to 28% of handovers ended with the chain as it was. One is called off if a write is in flight for 0.5 s, and is tried again 0.2 s later. Under `--mbit 300`, put p99 was 4.5 s.
- In those 0.2 s the tail fills the joiner, though only the donor's fill counts.

## It was not only starved cores

At an eighth of the peak, with no other load, a join still took the median put from 3 ms to 250. So the waits were in the design, and low load shows them with less noise.

| After an edit | It waited for |
|---|---|
| A write that the next copy refused, since the two had different terms | The data plane's next tick, 20 ms, and another if that copy was still behind |
| A handover's word that it is quiet | That tick, and then the controller's, 25 ms |
| A node whose poll was in flight when the edit came | The controller's next tick |

## What was changed

Three nodes join twelve, under 2,000 puts a second with `reads=`, on 4 cores at `-O3`. Each row has the changes above it. **These are single runs on a machine whose load average went from 30 to 95**, and calm put p99 was 8 to 83 ms.
So the counts of edits and the profiles are firmer than the waits, and no change has been timed alone on a quiet machine.

| Change | Edits | Put p99, ms | Read p99, ms |
|---|--:|--:|--:|
| None | 121 | 508 | 1,036 |
| Look again 1 ms after a new map, and then after half of its age | 106 | 405 | 726 |
| Take up only changed partitions, and end fills together (two runs) | 141, 86 | 208, 224 | 292, 267 |
| [Pace repair](pacing-repair.md) | 139 | 184 | 169 |
| Start moves only between rounds, and gather the answers to an edit | 51 | 143 | 170 |

**Taking up a map.** A node skipped the partitions in which it had no part, but only if the members were unchanged. The editor notes each member's progress in the map, so in a move they seldom were.
`Replica::assume` and `role_in` fell from 1,114 samples of the membership threads' 5,898 to under 80 of 7,044, at three times the rate of sampling.

**Rounds.** Ending fills together did not lower the count of edits. A log of each edit showed why: about 70 of 139 began one to five moves, or ended their handovers. The balancer chose its receivers once for each edit,
and a member that had just passed on an odd copy wanted one only in the next. It now runs until nothing more can move, and not at all while a round is under way.
Each head's answer to a handover also took an edit of its own, so the editor now waits up to 50 ms for all of them.

Strict rounds took 106 edits to grow from 2 nodes to 60 in the planner's test, which allows 100. So the edit that drops a round's donors now begins the next, and a round is three edits. A join then took 37 and 44.

**A race that this uncovered.** `AMachineThatIsSilentForAMomentIsNotMarkedDown` began to fail. It did so in 4 of 32 seeds, and in 2 without the quicker poll. The first guess was the pause after a lost poll, and ending that changed nothing.
A trace showed a lost write of the node's own registration, which was followed by a pause of 100 ms. That pause now counts from when the write was sent, and those seeds pass.

## Under load

Single runs on the same machine, at half of the peak, with the rig's other loads on one thread each.

| | Seconds | Edits | Rate, of calm | Put p99, ms: calm, move | Read p99, ms: calm, move |
|---|--:|--:|--:|--:|--:|
| `--mbit 300`, `reads=`: a join | 12 | 44 | 98% | 228, 638 | 160, 352 |
| Its drain | 14 | 74 | 102% | 228, 329 | 160, 294 |
| Loopback, placed puts: a join | 6 | 37 | 101% | 45, 193 | 43, 415 |
| A kill, its repair, and regrouping | 14 | 78 | 98% | 45, 139 | 43, 212 |
| A rack's cut and return | 12 | 27 | 97% | 45, 1,283 | 43, 2,198 |

Nothing was wrong, lost or failed. With `--mbit 300`, a join on 20 cores had taken 1,023 edits, with a put p99 of 16 s and 12 failed calls. The rack's waits are of its cut: the worst second after its return had 625 ms for puts and 768 for reads.

At 70% of the peak, with the other loads on four threads each, a join kept 98% of the rate in 54 edits. Put p99 went from 161 ms to 1,124, and read p99 from 363 to 2,718: **7 times calm, where the goal is 3.**
That build was at `-O1`, and the load average was 140. Before the changes, at `-O3` and a load average of 68, the same join kept 78%, and put p99 went from 111 ms to 4,060.

## What is left

A round's handovers hold up named puts and counted reads for two edits, which took 50 to 100 ms here. On nodes of 256 MiB a round lasts half a second, so far more than 1% of calls meet one. On large nodes a round should last minutes. That was not run.

| Idea | Why it was not built |
|---|---|
| Share unchanged partitions between maps | An edit still costs a node about 3 ms, of which a third is allocating the 4,096 chains, and much of the rest is cache misses in a dozen passes over them. Chains that are stored inline would mend both, and change a type in 40 files. This is the next thing to do |
| Let a head that is the donor fill its joiner directly, with no handover | It must still stop answering reads before it leaves, and only a head grants a counted read. Those would wait just as long |
| Let a copy take a write of another term | Joiners judge versions by the term in which they joined. Sending again within a millisecond or two gains nearly as much, and needs no new proof |
| Rest between rounds | Keeping the waits to 1% of the time needs 10 s for each round, which would only hide them from p99 |
