# `tq.close()` left the samples after a load that a job's secret had refused

**Found by** a model tester.

**How it showed.** All of 18 jobs left a key, and 11 their samples.

**Cause.** The load recorded the other job's namespace before it was refused there. The job's end was refused there too, and skipped the namespaces that came after it.

**Fix.** A job records a namespace only once it has reached it. At its end, a namespace that fails no longer stops the others.

**Test.** `transfer_queue/tq_refused_load_makes_close_leave_the_samples`.

**Cost.** One more request for a load without storage.
