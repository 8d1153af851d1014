# When a stopped partition reopens

## The problem

Release 0.3.0 guessed three times after every copy of a partition had stopped, and each guess had a known loss. Model testers found them all.

| Guess | What it cost |
|---|---|
| The first holder that returns is right | On a snapshot of its segment it served 300 of 300 overwritten keys as they had been. On a backup of etcd, 207 of 300 |
| Once the newest holders are lost, older ones are worthless | In a stop in turn, chains of fresh copies followed one another until the last two nodes held every partition. When those two rebooted, 1,187 of 2,000 keys were erased from intact segments, though the job had only listed |
| The emptiest node is the best place for a copy | A rebooted node that started early saw its copies go to full nodes, which evicted 989 objects |

Earlier fixes had gone case by case: [farewells of unused stand-ins](../bugs/bug-stop-in-turn-and-two-reboots-erase-every-key.md), and [comparing whichever holders are back](../bugs/bug-segment-snapshot-is-believed.md).

## The options

The figures for the second are from a throwaway prototype on two busy cores, mostly one run each.

| Option | For | Against |
|---|---|---|
| More special cases | Small | Each had left a further case |
| Close every stopped partition, with an optional timer that gives up on it | 0 stale keys, 0 evicted, and 0 lost on choosing the older copies. It would delete about 400 lines | When two of 60 machines die, 7% of pairs share partitions. That is 0.8% of keys, but 41% of batches of 64 keys, which fail until an operator comes. The timer destroys data that is only late |
| Close it, but allow one chain of fresh copies while half of the members are up (**chosen**) | A job's puts go on with no operator | The merge of fresh copies stays, and it needs the quorums below |

## The rules

1. A layer is used only after its whole last chain, joiners included, has been compared (`control/last_chains.cc`). A joiner's last version is written into the map, since it may go on as a fresh copy and take newer ones.
2. A layer whose holders are all lost stays in the map, empty. Everything that treats a partition with layers as incomplete is then safe unchanged. `leasehold recover` takes it out (`control/lost_layers.cc`).
   It goes by itself if every other holder reports that it has never taken a version, or only belonged to a newer chain.
3. Fresh copies come once, and take writes only after half of the members have saved that map. After a stop of all, more than half must be back (`control/quorums.cc`).
4. An empty successor is its predecessor's heir. Nothing moves for balance while holders are on their way back.

## The model

`reopening_model.py` searches every history of one partition on four nodes, with four edits in a lineage. An earlier model, without fresh copies, had shown that waiting for the
complete holders alone is not enough. Each cell is for a partition that starts whole, and one that starts in repair.

| A layer waits for | A snapshot of a segment | A backup of etcd |
|---|---|---|
| Any holder | Stale, stale | Stale, stale |
| Every holder | Stale, stale | Stale, stale |
| Its whole chain, with no fresh copies | Safe in 1.7 and 2.3 million states | Safe in 1.1 and 1.5 million |
| Its whole chain | Not run | Stale, stale |
| Its whole chain and the quorums, as built | Safe in 3.0 and 6.0 million | Safe in 1.9 and 4.0 million |

As built, it still finds a stale read after either restore and a lost machine, and after a backup and a pause. Five edits took 4.8 million states for the smallest safe case, and were given up.

**The third rule was first only "half of the members are up", and the model broke it.** Nodes 0 and 1 stop, 2 and 3 take writes as fresh copies and crash, and etcd is restored. Nodes 0 and 1 are then
a whole chain, and neither has heard of the writes. Closing every partition has no such hole. The two quorums mend it, because they share a member, and that one erases an older map.
The price is one more edit before the first put to fresh copies, and no reads from a cluster that is half started. A member that has run all along ends the second wait, so it costs a running cluster nothing.

The model has no old copies, operator or changes of membership. The simulator has those: it fails a seed that needs an operator within the fault budget, and lets a value return only after a `recover`.

## What cannot be done

| Case | Why not | Default |
|---|---|---|
| Telling whether lost copies had taken writes, as after a stop in turn of [0.2.0](../bugs/bug-upgrade-and-a-reboot-lose-every-key.md) | Every surviving byte is the same either way. Serving the older copies is wrong in one history, and erasing them in the other | Keep them, refuse, and let the operator choose. The loss is counted |
| A segment restored from a snapshot, when the rest of its chain is lost or forgotten, or there is one copy | What runs is the same as after a crash at the time of the snapshot. To refuse would need an operator after each lost machine | It is closed until then. Restores stay outside the guarantees |
| A backup of etcd, together with a lost machine, or with a node that has been paused since the backup while the rest are down | That is an ordinary failover, as far as any running node can see | The same |

The quorums count members that are up or hold data, in the map at hand. So they need not meet if most members have changed since a backup. That was reasoned, and not run.

## Wrong guesses

- A holder's own last version looked as good to record as a joiner's. But a head may have a write that never left it, and its sound successor would then pass for a snapshot.
- An outage first lasted until its merge had ended. A model tester crashed two of six nodes again during that merge, and 150 of 150 puts failed. Now it ends as the merge begins. The next fresh copies lack the
  writes of the last, so they begin the merge anew. Otherwise the last would pass for a part of them, and be erased with no operator at a loss.
- The prototype listed an heir as an empty old copy. That would spend the margin if the heir were lost, and merges would wait for it. Heirs have a list of their own.
- Why copies moved in a [restart of full tables](../bugs/bug-restart-of-full-tables-evicts.md) was never traced. By reading, balancing could start while fresh chains gave way, and counted those as load. That case now makes no fresh chain at the stop, and balancing waits.

## What went

Chains of fresh copies above one another, the erasure of older layers at a loss, and the shedding of tombstones, which only a restore into fresh copies needed.
The farewells of unused stand-ins stay: they are proof, and spare the operator a `recover` after an idle cluster is stopped in turn. Maps of 0.3.0 with several layers open by the same merge.

## A stand-in that was relieved too soon

`cluster/segment_snapshot_is_believed_beside_its_joiner` failed in 7 of 48 runs on shared cores. In the four that were read, the absent holder was admitted while the crashed one was still listed as up.
The stand-in made way for it, and so was no longer in the last chain. The first fix kept a stand-in that was down, and 60 of 60 runs passed. But a planner test shows the same with a stand-in that is listed as up.

The fault is that the map's last chain need not be the last that the head wrote to. A joiner leaves in five ways: for the holder, for an heir, for an emptier member, for lack of room, and during a restore.

| Option | For | Against |
|---|---|---|
| Relieve a stand-in only once the head has adopted the holder's return | No new field | Covers one way of five. The head may still crash between that map and the next, having written to the stand-in |
| Ask every old copy before reopening | No new field | A node that died long ago closes the partition at its partner's next restart |
| A joiner that has left counts until the head has adopted that map (**chosen**) | One rule for every way out, which replaces the first fix. Nothing waits unless the head crashes just then | Four bytes for each old copy, and sometimes one more edit |

The edit that ends the wait also notes the head's progress, so from then on a snapshot counts as empty. A node saved a map before its writes followed it, which left an instant whose snapshot had the progress and lacked writes.
It now saves again before it confirms. That instant was found by reading, and has no test. `Reopening.AJoinerThatLeftUnknownToItsHeadExposesASnapshot` fails without the rule.

The first fix led seed 379 of the simulator to a crash of the editor: counting the merges that are being turned round read the first holder of a layer that had lost them all.

## A sound layer that was taken for a snapshot

A joiner names its chain by the term in which that stopped. A holder that restarted was marked for comparison with the present term. If a newer chain stopped in the same edit, the holder was compared with that chain's joiners,
and its layer was declared lost within the fault budget. One seed of the simulator found it, once an unrelated change had shifted its timing. The mark is now a number that is no term.

## A chain that began on an old copy

The loss of a stand-in that took nothing costs no margin, so its layer simply went. If it was the last layer, and there was no margin for a merge, the old copies were left with no chain, and one was made its head as a joiner.
One seed of `simulate --hosts` showed it. That layer now counts as lost, so the operator chooses.

## The exact rules in 0.4.0

A chain stops when its last complete copy goes down. Its keys are served again once each of its nodes, joiners included, is back, has returned empty or has been
forgotten. Their last versions are compared, and the copy with the highest serves. One node's word is not enough, since it may be on a snapshot of its segment,
or on a backup of etcd. `leasehold stat` and the log name the nodes that are awaited: start each, or `leasehold forget` one that is gone for good.

Meanwhile new puts go to fresh copies on other nodes, which serve only the keys written since.

| Rule | Why |
|---|---|
| Fresh copies are made only while at least half of the members are up, and not around a `leasehold stop`. Members that are down and hold nothing do not count | The last nodes of a cluster that is going down would otherwise hold the newest writes of every partition |
| A partition gets one such chain for each outage, which ends once all its copies are back. It is repaired as any other, but if it stops too, puts are `Unavailable` until it is back | Each one is a further set of machines whose loss would put the older keys in doubt |
| It takes writes once half of the members have saved that map. After a stop of every node, no partition opens until more than half are back, or those missing are fewer than `--copies`. After `leasehold stop` and 5 s with no arrival, half open their own partitions | A stopped chain knows nothing of the fresh copies above it, so on a backup of etcd some other member must |
| Until more than half are back, no node at a new address is admitted, no copy moves to another node, and no job changes. If machines have been replaced, `leasehold forget` those that are gone | The other half may have run alone too, around a restore of etcd, and then either half's map may win |

When the old copies are back, they keep their data and are sent the new keys, those that readers ask for first. The old keys are served once that is done.
A partition whose new keys have had no room for 3 s moves to a node with no part in it, or else back to the fresh copies. In that case all its keys are `Unavailable` until it has arrived.
One of over 1/32 of a node moves only to a node that has room for what is merged so far, and returns to a node that has refused it only once that has room again.
If no other node can join the chain of a merge that has no room, an old copy does, so that misses and removes go on.
While the last part of a merge has no room, gets of its stored keys are served from whichever node has the newest value. Queue items, and `reads` objects that are not on the head, wait for room. A listing asks for each key that any holder has, and waits if one of those does.
