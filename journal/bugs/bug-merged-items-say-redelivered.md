# First deliveries said `redelivered` after a merge

**Found by** two model testers, in runs that restarted pairs of nodes.

**How it showed.** Both nodes of a partition were down at once, others stood in, and the two returned on their segments. All of its items then had the flag, though no taker had run. Restarts and wipes of one node at a time flag nothing.

**Cause.** The head of a merge flagged every item, since a holder may have missed a delivery.

**Fix.** If no holder was lost, a head that knew its items' deliveries when its chain stopped still does, as nobody could give them out meanwhile.

**Test.** `queue/merged_items_say_redelivered`. It also checks that declined items keep the flag, and so does the simulator.

**Cost.** None.

## Not fixed: items that were put between the two failures

They still have the flag if the first node returns before the second. The case is `queue/items_put_between_two_kills_say_redelivered`.
By reading, the merge brings them from the node that stood in, and its head flags all that it is brought. It also flags all items if it restarts during the merge, or another takes over.

**An attempt that failed** took the last head's word for what is brought, as in a planned move. As many were flagged as before.
Each holder would have to say for which terms it knows every delivery. That was not built, since a mistake there would leave the flag off a second delivery.
