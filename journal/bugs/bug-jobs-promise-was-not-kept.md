# A job's room was promised many times over

**Found by** a model tester.

**How it showed.** Two large puts of a job each evicted on one copy, and both were `Full`. A job of 1 MiB was promised a whole node, and stopped all others.

**Cause.** The job's promise lived only as long as the reply, while the node's lasted 2 s.

**Fix.** The node's promise keeps the job's. A put that only promises keep out is told to try again.

**Tests.** `jobs/two_large_puts_evict_and_are_both_refused` and `jobs/jobs_promises_stop_every_other_job`.

**Cost.** None.
