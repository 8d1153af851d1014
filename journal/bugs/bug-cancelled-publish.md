# A cancelled publish committed late, or left its keys

**Found** by a model tester. A cancelled set was current after a later `weights.remove`, in 23 of 30 tries. Once calls heard of a cancellation at once,
21 of 150 also left their claim, mark and slot.

**Cause.** The commit heard of a cancellation only by a poll, every 20 ms. The tidying of a draft was cancelled along with its call.

**Fix.** The commit is cancelled as any other call is, and the tidying is not. A commit that was cancelled in doubt then left its keys, so it condemns
its set unless a reader has confirmed it.

**Tests.** `tests/bugs/cases/weights/cancelled_publish_commits_after_a_later_remove.py`, `tests/bugs/cases/weights/cancelled_publish_leaves_its_claim.py`.
