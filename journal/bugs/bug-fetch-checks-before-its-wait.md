# A fetch checked its targets too early, or after another rank wrote

**Found** by a model tester. A model that ran or moved during the wait got old weights or garbage. One rank raised `InvalidArgument` with everything
written.

**Cause.** `into` was looked at once, before the wait, and values were compared after the vote.

**Fix.** Once the set is held, `into` is looked at again and values are compared. Only then do ranks vote. A module's state dict is taken again only
if its tensors have moved, since that may be a collective call. Each fetch looks at its tensors twice.

**Tests.** `tests/bugs/cases/weights/into_is_checked_only_before_the_wait.py`,
`tests/bugs/cases/weights/refused_fetch_has_written_on_the_other_rank.py`.
