# A background base freed the weights that a rollback had restored

**Found** by a model tester. After `load(replace=True)`, every fetch said that a shard was lost.

**Cause.** The thread that stores a base freed the old one by key, and a load reuses those keys.

**Fix.** A remove can name the latest version that it means. The writer lists the shards, checks that its own set's mark still has the version that it
published under, and removes just those versions. It seals under the same check. Waiting for the thread in `load` would have missed loads by other
processes, and a check without versions would have missed a pause after it. A seal that lands just after a load is there until its writer takes it
back.

**Tests.** `tests/bugs/cases/weights/background_base_frees_the_weights_of_a_rollback.py`.
