# Three gaps around TransferQueue's loads and clears

**Found by** a model tester of the connectors.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| After a reboot, a checkpoint without storage loaded with no samples, and the next full save replaced the good one | A load notes the rows that it lacks, since they may have been cleared, and later saves excuse those. So does a `ttl` | A save that lacks a row, for any reason, does not replace a checkpoint whose copy has it. Rows never change, so their names decide that exactly | `tq_load_without_any_sample_lets_a_save_replace_the_good_one` |
| A load that the sampler refused stopped the job that had saved | It took the samples over before the controller's step | It takes them after it | `tq_refused_load_stops_the_job_that_saved` |
| After a clear that was cancelled or met an outage, an empty job was `Full` for good | Only a later clear removed what an earlier one had left | A put that lacks room removes it too | `tq_interrupted_clear_leaves_an_empty_job_full`, `tq_cancelled_clear_leaves_an_empty_job_full` |

To refuse the first load was the other choice. But it cannot tell lost rows from cleared ones, and its copy may come in a later call.

**Cost.** A job whose samples expire uncleared cannot save over a checkpoint that has them, until it clears them.
