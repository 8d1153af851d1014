# A get returned a value whose read it could not confirm

**Found by** model testers.

**How it showed.** With no fault, 1,200 readers all got 800 values with `reads=1000`. So did eight of eight readers of a `reads=1` value whose node paused for 14 s. Four readers of a removed job got one value, after 12 s.

**Cause.** A get took a count with no answer for a success. Answers earned a batch more time only if it had over 1,024 keys, and `Unauthorized` passed for no answer.

**Fix.** The get fails with the reason `read_unconfirmed`, and [the error carries the value](../replication/an-unconfirmed-read-is-an-error.md). Every answer is progress. A refused secret ends the count at once.

**Tests.** In `reads/`: `every_get_in_an_outage_returns_the_one_value`, `get_returns_though_its_count_never_arrives`, `crowd_of_counts_gives_a_value_to_too_many_readers` and `count_of_a_removed_job_is_sent_for_ever`.

**Cost.** A caller that only retries after `Unavailable` can lose that value, where it could once have had a duplicate.
