# Halves that ran alone counted a loss, with no key lost

**Found by** a model that read the change which lets [half of a stopped cluster serve](bug-half-of-a-stopped-cluster-serves-nothing.md).

**How it showed.** Each half ran alone, around a restore of etcd. With all nodes back, 320 of 320 keys were right and `lost_partitions` was 1.

**Cause.** Any change to a copy under an overruled map counted as undone. But the winning map had those very copies at rest, and took them up with their writes.

**Fix.** A vote has a digest of the partitions that its node holds. Its changes are not undone if the winning map has just those at rest on it.
A copy that was rejoining can have the last version and lack older writes. So the vote lists those, and the map that is put back sets them aside, if each has a whole mate among the overruled voters.

A loss is still counted if the overruled half had put copies on other nodes, since those are erased and may have the only trace of a write. The case is `etcd/half_that_moved_copies_counts_a_loss`, in which a new node joins that half.

**Tests.** `Votes.ACopyThatWasRejoiningUnderAnOverruledMapIsSetAsideAndCountsNoLoss`, `etcd/halves_that_ran_alone_count_a_loss` and `etcd/half_that_stopped_in_a_repair_counts_a_loss`.

**A change to the jobs** is not taken up, as a model tester found: the overruled half's new job vanished, and no loss was counted. Such a change now counts as one to the copies, so that map wins
if the other has none, and otherwise a loss is counted (`etcd/job_of_an_overruled_half_vanishes_uncounted`).

**Open.** If both halves changed jobs, one's changes are still undone. An `idle_ttl` that was turned off can then return, and remove the job (`etcd/overruled_half_brings_an_idle_ttl_back`, expected to fail).
Votes would have to carry their jobs, to be merged. That was not tried.

**Wrong guess:** that whole copies were enough. A half takes puts while its second copies are still rejoining, and may be stopped then.
