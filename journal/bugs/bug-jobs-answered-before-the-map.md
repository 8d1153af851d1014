# `jobs()` was empty during a restart, and `create_job` waited for other jobs

**Found by** a model tester.

**How it showed.** With etcd down and all nodes restarted, `jobs()` gave none. Among four million keys, `create_job` did not return while other jobs were being created.

**Cause.** A node with no map sent an empty report. Each change of jobs began the count of all slots again.

**Fix.** Such a node answers `Busy`. A pass over the slots ends before the next begins, and a job waits only for the first pass that began after it.

**Tests.** `jobs/jobs_is_empty_while_nodes_restart` and `jobs/create_job_waits_while_others_are_created`.

**Cost.** None.
