# Halves that ran alone counted a loss, with no key lost

**Found by** a model that read the change which lets [half of a stopped cluster serve](bug-half-of-a-stopped-cluster-serves-nothing.md).

**How it showed.** Each half ran alone, around a restore of etcd. With all nodes back, 320 of 320 keys were right and `lost_partitions` was 1.

**Cause.** Any change to a copy under an overruled map counted as undone. But the winning map had those very copies at rest, and took them up with their writes.

**Fix.** A vote lists what its node has of each partition (`control/recovery/overruled.cc`). A partition loses nothing if the winning map has it at rest on an overruled voter whose copy has every write.
A copy that was rejoining can have the last version and lack older writes, so it is set aside. One that had moved away leaves its layer. Fresh copies, of either map, do not count while they have taken nothing.

**Tests.** `votes_test.cc`, `etcd/halves_that_ran_alone_count_a_loss`, `etcd/half_that_stopped_in_a_repair_counts_a_loss` and `etcd/half_that_moved_copies_counts_a_loss`.
In the last, the new node is in fact given fresh copies, and its half wins. True moves are tested only on `Votes`.

**What still counts.** All copies of a partition have moved, or fresh copies have taken writes. Those may then be undone (`etcd/halves_that_write_to_fresh_copies_lose_keys`, expected to fail).

**Cost.** A partition whose copy had moved has one copy until it is repaired.

## The jobs

A model tester found that the overruled half's new job vanished. If both halves changed jobs, an `idle_ttl` that had been turned off returned, and removed its job. Counting a loss, the first fix, kept no key.

**Fix.** An overruled voter lists its jobs, and the map is not put back before it has. Each record has the epoch of its last change, and the lineages say where the maps parted. So what one half alone has changed is taken up (`merge_jobs`).
Where both have changed a prefix, its job gets the longer `idle_ttl`, or none, and the higher limit, and a loss is counted. A removal that the overruled half had only begun is dropped, and counted too.
So a later, lower limit is undone (`etcd/halves_that_change_one_job_undo_the_later_change`, expected to fail).

**Tests.** `JobLists.*`, `etcd/job_of_an_overruled_half_vanishes_uncounted` and `etcd/overruled_half_brings_an_idle_ttl_back`. The last waited 45 s for the removal, which came only if one map won. It now requires both halves' changes, and so failed either way.

**Wrong guess:** that whole copies were enough. A half takes puts while its second copies are still rejoining, and may be stopped then.

Two more were that only moves were at fault, and then that only the overruled map had fresh copies. The case went on failing after each.

## Halves that both grow

A model tester gave each half three or four new nodes. Then 29% of the kept keys from before the stop were gone, and a loss was counted. The code before these fixes does the same.
By reading, the overruled map had moved both copies to nodes that the winning map does not list, and only a listed holder's copy is taken up. No fix was tried: it was found last.

A later model found the cause, and lost 547 of 2,000 kept keys with it. New nodes counted towards the quorum, so each half made itself a majority.
Its trial, of three lines, admitted no node and changed no job until the cold start was over. All 2,000 keys were then right, in one run.

**Fix.** Half of a stopped cluster decides nothing that the other half could contradict (`lacks_quorum`). It serves its own partitions, and admits no node, moves no copy and changes no job.

The trial was too little and too much:

- With eight nodes, a drain or two failures move both copies of a partition inside one half, with no new node. So moves and repairs onto other nodes wait too.
- If every old member is forgotten, nobody is left to end the cold start, and no new node could ever be admitted. So new nodes wait only while some member that holds data is away.

**Rejected.** Letting the later change to a job win, by the wall clock: no promise rests on that. Refusing only changes that tighten a job: two raises of one limit still clash, and so do two jobs with one prefix.

**Cost.** After a stop of every node, replacing half of the machines at new addresses needs `leasehold forget` before the new ones join. The log of each says so. A half that loses a node takes no writes in that node's partitions.

**Tests.** `Reopening.NewNodesMakeNoQuorumAfterAStopOfAll`, `Reopening.HalfOfAStoppedClusterMovesNoCopy` and the three `etcd/halves_*` cases that were open.
The cases above that change jobs or add a node in a half now accept a refusal, and require that whatever was acknowledged stands.
