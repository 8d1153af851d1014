# One job took a node's saves, connections or memory

**Found by** a model that read the code.

**How it showed.** A job's connections shut out the operator. With a limit of 1 MiB, its unfinished mirrors made all 500 of another job's puts `Full`.

**Cause.** Saves, locks, connections and mirrors each had one bound for the whole node.

**Fix.** Each is [bounded for each job](../../docs/guides/jobs.md#the-secret).

**Tests.** The cases `jobs/one_jobs_*`, and `OneJobsLocksNeitherShutOutNorDisplaceOthers`.

**Cost.** A job gets at most seven eighths of `--max-connections`. One that is refused a mirror reads from the source.

**Rejected.** Charging mirrors to the job's share. On 60 nodes that is a thirtieth of its limit, and each node mirrors all of its weights.

**What stays.** A job can use up processor time. It can also make a node give up its heads, by saying that it cannot reach it. No node can check that, and to ignore it would fail that job's puts when it is true.
