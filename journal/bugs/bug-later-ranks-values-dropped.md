# A value that only a later rank gave was dropped

**Found** by a model tester. A key beside the state dict of rank 1 was not in the set.

**Cause.** Containers of different types were not merged.

**Fix.** Dicts of any kind merge, and lists with tuples. If the first rank's type cannot take the items, the publish is refused.

**Tests.** `tests/bugs/cases/weights/plain_values_of_a_rank_are_dropped.py`.
