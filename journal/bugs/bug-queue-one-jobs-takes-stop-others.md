# One job's waiting takes stopped other jobs' queues

**Found by** a model tester.

**How it showed.** A process waited on 4,200 empty queues. Another job's take was `Unavailable`.

**Cause.** All jobs shared one bound of 4,096 empty queues.

**Fix.** Each job has that bound to itself, and so do the queues of no job.

**Test.** The case `jobs_waiting_takes_stop_other_jobs_queues`.

**Cost.** None.
