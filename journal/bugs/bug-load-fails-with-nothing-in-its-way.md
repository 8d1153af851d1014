# Three loads failed with nothing in their way

**Found by** two model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A job that had filled its limit with a plain queue and one with readers could not load its own save, in half of the tries | The budget let tickets overdraw a node before it had placed the whole items, which may not | As a last resort, the whole items are placed and stored first | `save/full_job_with_readers_and_a_queue_cannot_load_its_own_save` |
| A load failed on a whole cluster, after a restart during the check of its file | It took its lock on no node, since none was up, so none could vouch for a renewal | It waits for a node | `save/load_fails_if_the_cluster_restarts_during_its_check` |
| A load stored everything, and then failed for a loss from before its first put | It counted losses from before it had waited for the lost node | It counts them from just before its first change | `save/load_fails_for_a_loss_before_it_began_to_store` |

**Cost.** In that last resort, a queue's whole items come before its items of parts.
