# A TransferQueue checkpoint without its samples replaced the good one

**Found by** a model tester.

**How it showed.** After a lone node's reboot, the next save returned with none of its 16 samples.

**Cause.** A missing row was put down to its `ttl`, even in a job that had none.

**Fix.** A save of either kind raises if a listed row is missing. It allows for rows that the job's last load could not restore, and with a `ttl`, for any but all. A copy gets its name only once it has passed.

**Tests.** The case `tq_save_without_its_samples_replaces_a_good_one`, and `test_no_checkpoint_lists_a_sample_that_was_lost`.

**Cost.** One more listing for each save. With a `ttl`, a loss of only some rows still passes.
