# A rank that outlived a restart in its first publish joined the next run

**Found by** a model that fixed [the general case](bug-weights-two-runs-make-one-set.md).

**How it showed.** A launcher restarted a trainer on the same store. Half of the new run's set was the old rank 1's.

**Cause.** The store gives both runs one id, and neither rank had met another process to compare with.

**Fix.** Each answer to a call says how old its process is, and how long ago it first published. Rank 0 turns a rank away if one of the two
was publishing before the other had started. A rank answers again if a stranger's answer has replaced its own.

**Tests.** `weights/survivor_of_first_publish_joins_next`, and `test_a_rank_answers_again_if_a_stranger_took_its_place`.

**Cost.** A group whose ranks can start after another has reached `publish`, which takes a backend that connects lazily and no earlier
collective, must pass `run`. If the survivor is rank 0, the new rank that answers it raises.

**No fix exists** short of requiring `run`, which [was done later for stores that can be reused](../weights/weights-ranks-name-their-run.md). A survivor that first reaches `publish` after the new run has started is still admitted:
`weights/survivor_that_never_published_joins_next`. Take two histories. In one, rank 1 survives, and a new rank 1 starts but is slow to reach `publish`.
In the other, rank 1 was merely started early, and is the only one. The new rank 1 has run nothing of Leasehold that knows of its group, so rank 0 and
the old rank 1 see the same in both, in the store and in the cluster. The first must be refused and the second admitted.

| Way out | Why not |
|---|---|
| A collective at the first `publish` | It hangs or corrupts the group if `publish` runs beside training, or a rank misses a step |
| A bound on how far apart the ranks' processes started | Pods and hosts start minutes apart, and would be refused for good. A quick restart still passes |
| Note each rank in the store when it makes a `Client` | Ranks that make theirs late, as in the case, leave no note. Every client would call PyTorch's store |
| Wrap `init_process_group` at import | It changes PyTorch for the whole program, and misses a group that was made before the import |
| Always require `run` | It breaks every program that publishes a `state_dict` of DTensors, and moves the same choice to its caller |
