# Ranks of two runs made one set

**Found by** model testers of the connectors and of everyday use.

**How it showed.** Two trainers published one name at one step, and 26 of 55 fetched sets mixed them. A rank
that outlived its rank 0 waited past 20 s, and its shard joined the restarted run's set. Data-parallel
replicas of a tensor-parallel model took each other's ranks, and hung until `timeout`.

**Cause.** Ranks met by name and step alone. That a dead rank cannot answer a new call says nothing about a
live one.

**Fix.** The call's key holds the identity of a run (`_weight_runs.py`). Ranks of a PyTorch group agree on a
random one through the group's store, and each mesh that is a replica has its own. Others pass `run`, and are
refused without it. A rank also raises when one that it has met stops renewing its key. `torchrun` can hand a
restarted run the old store, so a rank never takes another process for one that it has published with.

**Test.** `test_ranks_of_two_runs_never_make_one_set`, `test_two_runs_publish_one_step_side_by_side`,
`test_a_survivor_stays_out_of_a_run_that_was_given_the_same_store`,
`test_a_rank_that_dies_while_a_third_is_awaited_is_missed` and `replicas_publish_side_by_side`.

**Cost.** Programs that give `rank` and `world_size` without a process group of their own must add `run`.
Replicas that each publish need room for a set each. Ranks that have never met
are told apart [by their ages](bug-weights-survivor-of-first-publish.md).

**Not chosen.** The launcher's variables: the restart count differs between machines, and the run's id is
often the same. A broadcast would tell those apart too, but it hangs or corrupts the group if a rank misses its
first step, or if `publish` runs in a thread beside training.
