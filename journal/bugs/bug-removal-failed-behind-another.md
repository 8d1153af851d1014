# `remove_job` failed behind another job's removal

**Found by** a model tester.

**How it showed.** Removing an empty job was `Unavailable` while one of four million keys was being removed.

**Cause.** Jobs are removed in turn, and a caller saw only its own job's progress.

**Fix.** It counts the progress of every job that was closing when it began to wait.

**Tests.** `jobs/small_jobs_removal_fails_behind_a_large_one`.

**Cost.** None. It still waits its turn.
