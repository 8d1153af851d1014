# A dead rank was noticed late behind a slow one

**Found** by a model tester. It took 50 s, not 20.

**Cause.** Rank 0 watched one rank at a time.

**Fix.** It watches all that have yet to report.

**Tests.** `tests/bugs/cases/weights/dead_rank_is_not_noticed_behind_a_slow_one.py`.
