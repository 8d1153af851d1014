# Recorded runs with narrow excuses

[The recorder](../../tests/recorder/README.md) excused more than the guarantees do, and sometimes missed a planted lie. A model that wrote none of Leasehold narrowed it,
starting from a model tester's storms of faults and exact roles. It then showed six bugs. `make record` did not pass then, since items that moved lost their place in a queue's order. [Later runs](runs-after-cuts-and-merges.md) have their own page.

## The excuses

| Rule | It excused | Now |
|---|---|---|
| Misses | One copy's eviction, after any fault or move | Only after a fault of that partition |
| Q1 | Any item below the run's highest `min_step`, and any undelivered one if the run had a counted loss | Not if a `done`, or three empty takes a TTL apart, show that it had gone before |
| Q2 | A stall of 1 s | A stall or cut that could end the lease, and only once its TTL is over |
| Q3 | A false `redelivered` near any fault or move | Only if a take may have failed, or the next head not have heard |
| Q9, J1 | Everything after the first fault | Each head, or node, answers for what stayed with it |
| J3 | Any node with under 9 MiB of room | Not if a plain object of no job stayed there |
| C4 | Cores over 50% busy, which was nearly always | Nothing but the caller's own stalls |
| Storms | Any failed call | Only blows to its partition or to etcd, and two of them for a call of 10 s |
| K15 | Any number of readers that overlap | k, with the guarantee's assumptions |
| K11 | Every count of `remove_prefix`, if the run had a counted loss | Only those after it |

The load changed in two ways. A fifth of the `stepped` queue's items have a step that no take drops. The probes' puts no longer wait for room, since the promise excludes that wait and the record could not tell it apart.

A model that judged these changes found three that were looser. A release must now give true unless it used its `timeout` in a fault, and a count has its own `timeout` only in a fault.
For the third it proposed that `Full` end an outage only if the probe was refused before the fault. That would blame nodes that the lost node's copies have just filled, which the promise excuses. So the nodes' own figures must show the lack of room.

**Still wider than the promises**, since the record cannot say more: a false `redelivered` in any pause, cut or double fault of that partition; order and empty takes for one TTL after any node's fault;
a failed call on a partition with two blows; and one reader more, if it waited 1 s in a fault that can lose answers.

## The missed lies

A lie changed the first call of some kind, which could leave the record true. A cancelled get has no time limit, and an old token in a save may be one whose remove had failed.
Each lie now picks or builds calls for which it must be false. The doctor also took a planted eviction for a real one that had the same words.
Planted at six places of one record, 587 of 588 lies were then caught. The other had put a slow put into its own fault, which excuses it, and now has its fault earlier.

## The runs

Each is `--faults all` on eight cores, which checks, builds and scripts shared. From the fifth on, the whole machine was loaded too. No seed was run twice. The rules were still changing, so the last column leaves out the false alarms below.

| Seed | Nodes | Code | Bugs shown |
|---|---|---|---|
| 5101 | 5 | 05b5a146 | Share, flag, second reader |
| 5202 | 6, in 3 racks | Soon after 05b5a146 | Share, flag, second reader, deliveries, order |
| 5303 | 5 | Just before a578c29a | Share, order |
| 5404 | 6, in 3 racks | Just before a578c29a | Save, share, flag, order, figure, late put |
| 5505 | 5 | b7768e71 | Share, flag, order |
| 5606 | 6, in 3 racks | 8e053b14, with the four fixes | Order, handover, release |

None has wrong bytes, a revived key, two takers, or a loss from the nodes that was not counted.
The last ran beside a full CI, so three kinds of lateness in it were not judged: one get of 0.15 s, 2 s after a kill; six empty takes just as etcd died; and two passed-over items that had not moved.

| Bug | Cause | State |
|---|---|---|
| Save: one returned without a partition's keys | [Its head lapsed with a write in flight](../bugs/bug-save-omits-a-partition.md) | Fixed |
| Share: puts took a job past its share of a node | A put that its chain sent again was not charged. Five puts that passed it by under 51 KB were not proved to be such | Fixed |
| Flag: a first delivery said `redelivered` | Putting the map back raises every term, so a put in flight looked like a merge's | Fixed |
| The same, for four puts whose partitions moved just after a restart of all nodes or a loss | By reading, the new head had not been briefed. Plain drains and joins flagged none of 47,000 | Open |
| Deliveries: an item had two more than `max_deliveries` | A stand-in that became the head kept its counts from its new copy | Fixed |
| Second reader of a `reads` object | A batch held it while its head changed | Fixed before the third run |
| Order: takes passed over much older items | Ages start again at a move or a restart. By reading, a client also avoids a node for 4 s after it was silent, which fits the one item that had neither | Open |
| Figure: `unfinished` was 2 of 6 after a merge. No part was lost | By reading, a returning copy's old seal marks a name that has been used again. A script showed it in one run of four | Open |
| Late put: one to a queue took 1.6 s in a pause | Its event loop ran nothing for that long, with gets of `reads` objects open: [a count holds the loop](../../docs/concepts.md#counted-reads) | Known |
| Handover: 14 calls of 1.5 s failed while etcd was down | It died as their partitions were changing heads. `etcd/etcd_lost_in_a_handover_stalls_puts` | Known |
| Release: one gave false within 0.3 s, as its tail was replaced. Its read had counted | Another call of that client had just used its `timeout` on a count at that node. Leases granted before then wait only 0.1 s for theirs (`predate_outage`) | Open |

| False alarm | Cause |
|---|---|
| 736 partitions were counted as lost, for 624 expected, with their keys | Two machines died 0.3 s apart, and the map put the second in place of the first. Those partitions had lost two machines, and the run chose `recover --empty`. The first mend expected 37 too many |
| A job's objects were evicted from a node with room | A copy that rejoins logs as evicted what it lacks and declines |
| A key missed after one node's eviction | That node left the chain, came back with the other copy, and evicted that too |
| Two takers; an empty take | The taker whose call ended last had been frozen. The item was changing heads |
| A queue passed its limit in a split | First attempts landed after their writers had gone on to the next node, as its page allows |
| Saves and fetches failed in a whole cluster | They reported a counted loss, as promised |

## The simulator's oracle and lost grants

The same model read c81f1a75, which has the oracle release a search's earlier grant, and ran nothing. It is as strict. Only a grant with a lower `unanswered` is released.
The client raises that only when an attempt has failed, and an attempt has one reply or one failure, so a caller's grant always has the highest.
If a client did hand over such a grant, the oracle would notice only its count.
