# A loaded queue passed its limit

**Found by** a model tester.

**How it showed.** It reached 173% on four nodes.

**Cause.** The load dealt items to nodes that a small limit does not count.

**Fix.** A save notes how many nodes headed a queue, and the load uses as many of those that a limit counts first. The limit itself is not known to a save, so a queue that was on all nodes of a smaller cluster is still spread.

**Tests.** The case `loaded_queue_passes_its_limit`.

**Cost.** None.
