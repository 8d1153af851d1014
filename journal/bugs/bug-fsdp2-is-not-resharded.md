# FSDP2 went on with what it had gathered

**Found** by a model tester. So it did for a tied head, a gather under way, and a rank with an empty shard, which then aborted.

**Cause.** Resharding went through a hook of the module that owned a shard with elements.

**Fix.** Each gathered unit is asked whether it has one of the targets. If so it finishes its gather, and is resharded. This uses FSDP2's private
state.

**Tests.** `tests/bugs/cases/weights/fsdp2_loses_a_fetch_into_a_module.py`, `tests/bugs/cases/weights/rank_with_an_empty_shard_is_not_resharded.py`.
