# A loaded queue passed its limit

**Found by** a model tester.

**How it showed.** It reached 173% on four nodes.

**Cause.** The load dealt items to nodes that a small limit does not count.

**Fix.** A save notes how many nodes headed a queue, and the load uses as many of those that a limit counts first.

**Tests.** The case `loaded_queue_passes_its_limit`.

**Cost.** None.

## On a larger cluster

**How it showed.** A lone node's queue reached 167% on four nodes.

**Cause.** It had been on all nodes, and so looked like a queue with no limit.

**Fix.** Writers tell a node the whole limit, and a save records it. The load splits it as a writer would, by the new cluster and job, and deals each holder as many items.

**Rejected.** Guessing the holders from the backlog's size. It is wrong by up to a share, and in every small job.

**Tests.** `save/queue_loaded_into_a_larger_cluster_passes_its_limit` and `save/queue_loaded_into_a_small_job_passes_its_limit`.

**Cost.** 8 bytes in each admission, and one listing of the jobs in a load.

**What stays.** Nodes keep the limit only in memory, so a save lacks it if nobody has put since they started or loaded the queue. The case is `save/queue_saved_after_a_restart_passes_its_limit`.
