# A job evicted its keys for old values that only a save needed

**Found by** a model tester of saves.

**How it showed.** A job at 70% of its limit overwrote half of its keys during a save, and lost 37 of 120 others.

**Cause.** An overwritten value stays until it is saved. The memory outside all limits took those first, but where limits add up to most of a node there is none. They then counted against the job.

**Fix.** While any such value counts against a job, the job evicts nothing. A put that needs a victim is told to try again, and goes on as the save frees room.

A model tester found that with limits at 90%, 20 overwrites of one byte then held up all of a full job's puts. So such values may always have 5% of the node's memory first.

**Not chosen.** Letting the job pass its limit takes other jobs' memory. Dropping the old value leaves it out of the save.

**Tests.** `save/job_with_all_the_memory_evicts_what_it_has_not_saved` and `save/one_overwrite_stops_a_saving_jobs_puts`.

**Cost.** Such puts go at the save's pace. They fail after their `timeout` if it frees nothing for so long.
