# A `clear()` sent writers past the queue's limit

**Found by** a model tester of the cluster.

**How it showed.** With no fault, a queue with a limit of 1 MiB held up to 2 MiB after about two clears in three.

**Cause.** A removal [raises the fence](bug-queue-put-lands-after-clear.md) once for each partition, so a put could be told twice that it was stale. The second
ended its attempt. The writer took that for a fault, and turned to a node that has no share of the limit.

**Fix.** A write follows a fence for as long as that rises, within the client's timeout.

**Test.** `WorkQueueByTcp.APutKeepsItsPlaceWhileARemovalShutsItOutAgainAndAgain`. The tester's script now stays within the limit.

**Cost.** None was found.
