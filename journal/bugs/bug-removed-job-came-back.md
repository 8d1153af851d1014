# A removed job came back, or reached its successor

**Found by** a model tester.

**How it showed.** A node that was paused with an order to create a job carried it out after the job's removal, and the old secret worked again. A removed job's waiting take was given an item of the next job with that prefix.

**Cause.** An order to create passed whenever the prefix had no job. A secret's epoch was not compared with its job's. A connection learnt of its job's end only at its next request.

**Fix.** The order names the epoch in which its giver saw no such job, and the editor drops it if a job may have gone since. A new editor assumes that one has. A secret must match the epoch of creation. A connection counts as closed, to all that waits on it, once its job is closing.

**Tests.** `jobs/paused_node_brings_a_removed_job_back`, `jobs/removed_jobs_taker_takes_the_next_jobs_items` and `JobOrders.ALateOneBringsNoRemovedJobBackWhoeverEdits`.

**Cost.** A `create_job` that meets another job's removal orders again, 250 ms later.

**Ruled out.** Requiring the very epoch, which would starve a creation during moves. Storing the last removal in the map, which changes its format.
