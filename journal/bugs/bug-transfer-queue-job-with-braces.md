# TransferQueue was `Unauthorized` in a job whose prefix has a brace

**Found by** a model tester.

**How it showed.** Every put with the secret of `job{7}/` was refused.

**Cause.** The backend escapes braces, so that they do not make one group of all samples. That took the keys out of the job.

**Fix.** If the secret does not reach the escaped prefix, the job's own part keeps its braces. With the cluster's secret, two workers that each read the list of jobs could choose differently. So the `tq.init()` that starts the job reads it, and the answer travels in the configuration.

**Test.** `transfer_queue/tq_job_with_braces_is_unauthorized` and `tq_samples_lie_outside_a_job_with_braces`.

**Cost.** Like all keys of a job whose prefix has a tag, the samples are then one group.
