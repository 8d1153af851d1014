# A job passes its limit after a node fails

**Found by** a model tester. It is open: `jobs/job_passes_its_limit_after_a_node_fails`.

**How it shows.** One of three nodes is killed while a job at its limit keeps putting kept values. The job ends up with 124% of its limit.

**Cause.** A node's share grows as soon as it is given a partition. New puts take that room before the repair comes, and repair is never refused. Likewise the share of a partition that has left stays while it is swept.

**An attempt.** Each shard counted a job's kept and leased bytes in each partition. New puts had to leave as much for a partition that was coming or going as the node's other partitions held on average.
The case then ended at 93% to 105%, and failed in three runs of six: the estimate is wrong by as much as partitions differ. It can as well be too high, and then refuses a job that is within its limit, which may be in the middle of a rollback. It was not kept.

**What a fix needs.** Even true figures from the source would not do. Once partitions have moved, one node is over its share and another under it, and the second goes on taking puts. So nodes would have to lend each other their shares, in place of each enforcing its own.
