# A group whose ranks had different versions could not fetch

**Found by** a model tester of the clients.

**How it showed.** Ranks passed different `newer_than`, as after one has restarted. All raised after 100
attempts.

**Cause.** One rank held the current set and another gave nothing, each time.

**Fix.** Once any rank holds a set, all read the current one.

**Test.** `test_a_rank_that_has_the_current_set_reads_it_with_one_that_does_not`.
