# A dead publisher's mark, or its shards, stayed

**Found** by a model tester. An empty key outlasted `remove`. With deltas, the shards made the next publish `Full`.

**Cause.** Nothing listed marks, or claims with no slot. A publisher of deltas skipped the search, for speed.

**Fix.** Both are listed, and the skip is gone. Each publish of deltas now makes several listings more.

**Tests.** `tests/bugs/cases/weights/killed_publishers_mark_outlasts_remove.py`,
`tests/bugs/cases/weights/trainer_with_deltas_leaves_a_dead_publishers_shards.py`.
