# TransferQueue was `Unauthorized` in a job whose prefix has a brace

**Found by** a model tester.

**How it showed.** Every put with the secret of `job{7}/` was refused.

**Cause.** The backend escapes braces, so that they do not make one group of all samples. That took the keys out of the job.

**Fix.** If the secret does not reach the escaped prefix, the job's own part keeps its braces. The choice rests on the secret alone. Had it rested on the list of jobs, two workers could choose differently. So with the cluster's secret the keys stay escaped, and outside such a job.

**Test.** `transfer_queue/tq_job_with_braces_is_unauthorized`.

**Cost.** Like all keys of a job whose prefix has a tag, the samples are then one group.
