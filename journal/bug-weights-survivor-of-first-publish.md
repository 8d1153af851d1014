# A rank that outlived a restart in its first publish joined the next run

**Found by** a model that fixed [the general case](bug-weights-two-runs-make-one-set.md).

**How it showed.** A launcher restarted a trainer on the same store. Half of the new run's set was the old rank 1's.

**Cause.** The store gives both runs one id, and neither rank had met another process to compare with.

**Fix.** Each answer to a call says how old its process is, and how long ago it first published. Rank 0 turns a rank away if one of the two
was publishing before the other had started. A rank answers again if a stranger's answer has replaced its own.

**Tests.** `weights/survivor_of_first_publish_joins_next`, and `test_a_rank_answers_again_if_a_stranger_took_its_place`.

**Cost.** A group whose ranks can start after another has reached `publish`, which takes a backend that connects lazily and no earlier
collective, must pass `run`. If the survivor is rank 0, the new rank that answers it raises.

**Open.** A survivor that first reaches `publish` after the new run has started is still admitted: `weights/survivor_that_never_published_joins_next`.
In the store and in the cluster it looks exactly like a rank of the new run that was started early. Only a collective could tell them apart,
and that hangs or corrupts the group if `publish` runs beside training.
