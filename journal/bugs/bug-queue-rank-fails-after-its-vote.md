# Ranks got different outcomes after their vote

**Found by** a model tester.

**How it showed.** One rank raised `MemoryError` as it took the items beyond `at_least`, or was cancelled by `wait_for` during the vote. The others got batches, and went on to their next collective call alone.

**Cause.** A take could still fail, or drop its batch, after it had voted yes.

**Fix.** A vote of yes binds. Later failures only end the gathering. A coroutine that is cancelled before its vote votes no. After it, the coroutine returns the batch and is cancelled at its next `await`.

**Open.** That coroutine still waits for the slowest rank, however short its timeout. A barrier before the vote would let it leave. But its vote would then run in the background, out of order with the program's next collective call on that group. The case `cancelled_rank_gets_nothing_and_the_other_trains` also requires promptness, so it is still expected to fail.

**Test.** The case `rank_fails_after_its_vote_and_the_others_get_items`, and `test_a_cancelled_rank_has_the_outcome_of_the_others`.

**Cost.** None.
