# Why a move makes calls slow

At `3f245ef8`, a join or a drain under load made put p99 12 to 40 times worse, and took 100 to 400 edits of the map. A model looked for the cause with [the rig for moves](../testing/moves-under-load.md).
Another then [changed four things](#what-was-changed). **The goal of 3 times calm was met in one run on slow links at half of the peak, and is missed on loopback.** [The latest figures](#sixty-nodes-on-a-quiet-machine) are of 60 nodes.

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

## Short rounds and long ones

The guess above, that long rounds hide the handovers from p99, has now been tried. Four nodes joined sixteen of 256 MiB, under 5,000 placed puts a second with `reads=`, which is about 30% of the peak.
`--repair-rate 1MiB` stretched the join, as large nodes would. The two kinds of run took turns on six cores, at `-O3` and a load average near 100.

| Join | Seconds | Edits | Rate, of calm | Put p99, times calm | Read p99, times calm | Slowest read, ms |
|---|--:|--:|--:|--:|--:|--:|
| As it is | 6, 5, 6 | 29, 33, 32 | 96, 102, 89% | 3.7, 4.6, 3.1 | 11.3, 7.3, 4.7 | 367, 331, 292 |
| Stretched | 64, 95, 66 | 58, 102, 73 | 108, 99, 102% | 1.6, 1.9, 1.8 | 2.3, 2.4, 4.1 | 277, 317, 549 |

Nothing was wrong, lost or failed. The slowest calls are as slow, but fewer calls meet an edit. The stretched join also sends its bytes more slowly than a large node would, so it flatters that part.

No small change was found that mends the short join:

- **Handovers.** A partition that moves to a new pair must change its head once. By its code, the planner already moves the tail first, which saves a second handover.
- **Taking up maps.** In a join of five to twenty, the nodes' `membership` threads used 3.7 s of CPU, etcd 3.7 s, and the threads that serve calls 18 s. In the first, the allocator and `Replica::assume` lead, each with 1 to 2% of all samples.
- **Clients' pauses.** A retry sleeps for up to 80 ms, which adds to a handover's wait. Shorter pauses would have thousands of clients ask a head that is waiting to be quiet. They were not tried.

## Sixty nodes on a quiet machine

```sh
python -m bench.faults.moves --nodes 60 --racks 6 --mib 256 --relay placed --audits 1 --seconds 20 crash pause kill join drain cut-rack
```

One run at `fe00eb21`, with everything on 32 Zen 3 cores. It put 36,034 a second, which is 70% of the peak. Nothing was wrong, lost or failed.
`relay`'s puts are placed and its reads are counted, and their waits include queueing. The named puts and kept gets are single calls from Python. Times are in ms.

| Event | Seconds | Edits | Rate, of calm | Put p99 (times calm) | Read p99 (times calm) | Slowest placed put, counted read | Slowest named put, kept get |
|---|--:|--:|--:|--:|--:|--:|--:|
| Calm | 8 | 0 | | 28 | 41 | 59, 95 | 26, 14 |
| A node is killed, and returns | 7 | 7 | 97% | 28 (1.0) | 116 (2.8) | 47, 191 | 37, 42 |
| A node is paused for 4 s | 5 | 7 | 98% | 41 (1.5) | 851 (21) | **173, 1,166** | **1,002, 421** |
| A node is killed, and repaired | 7 | 19 | 100% | 28 (1.0) | 72 (1.7) | 49, 143 | 87, 28 |
| 15 nodes join, the first 20 s | 33 | 227 | 99% | **315 (11)** | **1,544 (37)** | 566, 1,904 | 270, 69 |
| They are drained | 13 | 76 | 102% | 72 (2.5) | **474 (11)** | 135, 667 | 203, 73 |
| A rack is cut off with etcd's leader, and returns | 15 | 29 | 100% | 229 (8.1) | 1,938 (47) | 952, **2,231** | 1,790, 52 |

Bold figures miss a goal: 100 ms for a placed put or a kept get, 1 s for a named put or a counted read, 3 times calm for a move's p99, and 2 s for a rack's failover.
A kill and a repair meet theirs, and every event keeps 90% of the rate. The rack's row does not tell its cut from its return, or its partitions from the others. The pause was not profiled.

**The join misses by more than the 7 times above.** That figure had a calm p99 of 161 ms, on starved cores. Two smaller trials of the same join show its shape:

| Trial | Edits | What they did |
|---|--:|---|
| The planner against ideal nodes | 38 to 50 | Empty newcomers take 585 copies in a round. Their second round hands over 561 partitions at once, which is 14% of all |
| Nodes of 64 MiB, under 1,500 puts a second, on six cores | 94 | Nearly all copies had moved in 6 s. In the other 6 s, each round regrouped at most 12 |

A batch of 64 keys almost surely meets one of 561 partitions, and would meet one of 100 four times in five. So smaller rounds would not spare batches, and only a handover that holds up no call would.
Why the loaded join took 227 edits was not found. Full nodes regroup a few copies in each round, which may be most of them.

## A slow join that filled a node

The same 60 nodes had one more run, at `c42fa9c6`, with `--seconds 70 '--node-flags=--repair-rate 1MiB' join`. Its virtual machine lost about 10% of its CPU to the host.
The join took 142 s and 157 edits, and kept its rate of 38,000 puts a second. But **put p99 was 5.0 s and read p99 6.8 s, against 18 and 20 ms in calm. 187 calls failed**, the first a named put that was `Full` on a node whose memory was all kept.

**The likely cause is that the one machine ran out of CPU.** That run was not repeated or traced. Five smaller ones were made, with each node's statistics sampled about once a second.
They are single runs at `-O3`, on nine cores shared with other tests, at a load average of 70 to 110. A quarter more nodes join, under placed puts and counted reads, with `--repair-rate 1MiB`.

| Nodes | Load, of peak | Event | Edits | Put p99, ms: calm, event | Read p99, ms: calm, event | Failed |
|---|--:|---|--:|--:|--:|--:|
| 16 of 128 MiB | 70% | A join | 39 | 83, 124 | 106, 321 | 0 |
| The same | 90% | A join | 37 | 91, 170 | 156, 549 | 0 |
| | | **No join, but 12 processes spin for 20 s** | 0 | 91, **6,644** | 156, **2,198** | **51** |
| 60 of 64 MiB | 39% | A join, at `--repair-rate 256KiB` | 107 | 38, 209 | 28, 371 | 0 |
| The same | 70% | A join | 44 | 71, 663 | 75, 1,242 | 0 |
| The same | 70% | A join's first 12 s | 53 in all | 44, 839 | 57, 1,124 | 0 |
| | | **No join, but 15 nodes start, each on its own** | 0 | 44, **232** | 57, **440** | 0 |

**No join gave waits of several seconds, but a shortage of CPU did, with the same `Full` message.** Readers fell 2 s behind, and unread `reads=` values cannot be evicted. Within 4 s, kept objects took 93% of the cluster's memory, and then stayed near 96%.
The slowest puts spent 51 ms in their calls, and 6.7 s waiting for their writers' earlier calls. On the 60 nodes of 256 MiB, readers need to be only about 4 s behind for that: half of the memory is kept already, and 1 GB a second is put on two copies.

**A join takes CPU from the rig's clients, and a low `--repair-rate` makes it do so for longer.** The nodes together used about 15 to 25% more at 70% of the peak or above, and 35% more at 39%. The editor used three times as much as the median node.
The rig's limit is the machine's cores, so new nodes add cost and no capacity. A load of 70%, with a quarter more cost and a tenth less CPU, is 97% of what the machine can do. Machines of their own would not share that cost, which was not measured.

**On 60 nodes, the worst seconds were the first,** as the newcomers started and entered the map. In the first join at 70%, a read then took 2.3 s. From 6 s after the join's start, the slowest read took 654 ms and the slowest put 362.
Starting 15 nodes that join nothing already gave 5 to 8 times calm. The rest of that peak was not divided between the edits that add members, new connections and the first round.

| Guess | Finding |
|---|---|
| Puts or reads heap up on one node | No. Over 30 s of the join at 39%, each old node took 201 to 298 puts a second, and each newcomer 125 to 143. They granted 121 to 163 reads, and 33 to 54. The rig's clients are on no node's host, so placement by host was not tested |
| Writes to a joining copy are paced by `--repair-rate` | No, by the code. Only repair's own messages draw on its budget |
| Abandoned leases leave `reads=` values kept when their partition moves | Not seen, though 1% of reads are abandoned. Kept bytes were no higher after any join than before it |
| Small rounds of regrouping make many of the edits | In part. The last 26 of the 107 edits came while at most 45 partitions were moving, and took a third of the time |

No code was changed. Handovers still hold up calls as described above, and the goal of 3 times calm is still missed, even at 39% of the peak.

## The exact rules in 0.4.0

Each node's share of copies follows its `--memory`. A move adds the new copy, waits until it is in sync, and only then retires
the old one. It is the old one that fills it, so the move keeps the plain objects that the other copies have evicted. A handover first puts the old one last in its chain. A node gets no move for balance while a repair needs it.
Moves go in rounds of three edits of the map. A copy that is filled waits up to 5 s for the rest of its round, or 0.5 s in a repair.
