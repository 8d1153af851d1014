# A resumed TransferQueue job with a `ttl` saved without its lost samples

**Found by** a model tester of the latest fixes.

**How it showed.** A job loaded a checkpoint that was older than its `ttl`, and then lost a machine. Its next save returned, though 60 of 61 samples could not be read.

**Cause.** A save excuses a missing row by the date of its put. A load keeps that date, but starts the `ttl` again.

**Fix.** With a `ttl`, a load notes when it restored rows, and a save goes by the later date.

**Test.** `test_a_restored_sample_is_not_taken_for_expired_by_the_date_of_its_put`. **Cost.** One more small key for such a job.
