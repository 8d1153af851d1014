# A job within its limit lost objects to other keys

**Found by** a model tester.

**How it showed.** They went to a neighbour that overshot its limit, to another job's group of tiny keys, to puts just after a restart, to puts that fitted in free memory, and to mirrors. During a save, a job at 70% of its limit evicted what had yet to be saved.

**Cause.** A full node took from the job that held the most, and a full shard from the one with the most slots. Objects whose owner was not known yet were in the common queue, and a node with no map gave room. Tidiness and mirrors evicted as needed puts do. Old values that only a save held counted against the job.

**Fix.** What a job holds beyond its share goes first. In a shard, the job furthest beyond its part gives first, and its kept objects may not take the others' parts. The evictor looks up a victim's owner while a count is under way. Tidiness and mirrors spare jobs. A save's old values count against the memory outside all limits, while that lasts.

**Tests.** `jobs/job_overshoots_its_limit_and_evicts_another`, `jobs/jobs_group_stops_the_other_jobs`, `jobs/plain_keys_of_one_group_evict_another_job`, `jobs/rolling_restart_evicts_a_jobs_objects`, the three cases in `recorded` that end in `evicts_a_jobs_objects`, `save/save_makes_a_job_evict_what_it_has_not_saved` and `VictimsOfRandomPuts`.

**Cost.** Beside other jobs, a job's largest group of kept keys is smaller. Where the limits take nearly all the room, a queue of tiny items is `Full` at about 80% of its job's limit: `jobs/empty_job_makes_anothers_queue_full`, which is open.
