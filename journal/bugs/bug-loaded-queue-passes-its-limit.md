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

## After a restart

**How it showed.** A full queue was saved after its node had restarted, and passed its limit on a larger cluster.

**Cause.** Only a head's memory had the limit, and only from a writer.

**Fix.** A writer or a loader gives the limit as it confirms its items. The head passes it on in its letters, so copies and later heads have it. Each node keeps its queues' limits in its segment.

**Test.** `save/queue_saved_after_a_restart_passes_its_limit`.

**Cost.** The 8 bytes move from `Admit` to `Confirm`, and a letter has 8 more for each queue. The log of absences has 18 MiB in place of 20.
