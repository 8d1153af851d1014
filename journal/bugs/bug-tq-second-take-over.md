# A job that was taken over went on putting

**Found by** a model tester of the connectors.

**How it showed.** Jobs B and then C loaded one checkpoint. A worker of B that had been idle since before B's load had a put confirmed, which nobody could read.

**Cause.** C removed B's `home` key, and a process with no `home` took its first namespace for the job's.

**Fix.** `home` stays, and `owner` alone says whose a namespace is. `home` has also moved out of the prefix that an operator is told to remove, and each save has its own marker, so that two saves cannot undo each other's. Both were the tester's leads.

**Tests.** `test_a_second_take_over_fails_a_process_that_missed_the_first` in `python/tests`, and `tests/bugs/cases/transfer_queue/job_taken_over_twice_goes_on.py`.
