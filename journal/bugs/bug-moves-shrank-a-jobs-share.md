# A drain or a join evicted a job's objects, or made it `Full`

**Found by** a model tester.

**How it showed.** A job at 70% of its limit lost keys in a drain. A joiner evicted large values as they arrived. An empty job was `Full` on a draining node. A job that was created again began over its limit.

**Cause.** A share followed the partitions in the map at once, while those that had left were still unswept, and it was tiny at the start of a join and the end of a drain. A removed job's receipts counted against the next.

**Fix.** `JobShares` keeps the share until what has left is swept, and allows at least an even part during moves. `overcommitted` goes by that even part, so a failover takes no job's shelter away. Receipts that are older than a job's account are not its own.

**Tests.** `jobs/drain_evicts_a_job_that_is_within_its_limit`, `jobs/join_evicts_a_jobs_large_values`, `jobs/empty_job_is_full_during_a_drain` and `jobs/new_job_is_full_of_a_removed_jobs_receipts`.

**Cost.** During a move, a job can exceed its limit by the moving nodes' shares.
