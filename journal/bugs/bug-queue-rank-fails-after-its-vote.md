# Ranks got different outcomes after their vote

**Found by** a model tester.

**How it showed.** One rank raised `MemoryError` as it took the items beyond `at_least`, or was cancelled by `wait_for` during the vote. The others got batches, and went on to their next collective call alone.

**Cause.** A take could still fail, or drop its batch, after it had voted yes.

**Fix.** A vote of yes binds. Later failures only end the gathering. A coroutine that is cancelled before its vote votes no. After it, the coroutine returns the batch and is cancelled at its next `await`.

That coroutine still waited for the slowest rank, however short its timeout. Ranks of a gloo group now meet before they vote. One that is cancelled meanwhile queues its vote of no at once,
which keeps the group's exchanges in order, and leaves (`training/cancelled_rank_gets_nothing_and_the_other_trains`).

**No fix exists** for a `group` that is a function. It blocks until all have come, and if it went on in the background, the program's next exchange would overlap it. `training/cancelled_rank_waits_for_its_groups_function` shows it.
A group with only NCCL waits too. The same meeting should serve there, but needs two GPUs to try.

**Test.** The case `rank_fails_after_its_vote_and_the_others_get_items`, and `test_a_cancelled_rank_has_the_outcome_of_the_others`.

**Cost.** A rank of a gloo group notices the last one up to 2 ms late. At exit, one that has withdrawn waits for the others.
