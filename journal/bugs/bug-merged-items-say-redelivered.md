# First deliveries said `redelivered` after a merge

**Found by** two model testers, in runs that restarted pairs of nodes.

**How it showed.** Both nodes of a partition were down at once, others stood in, and the two returned on their segments. All of its items then had the flag, though no taker had run. Restarts and wipes of one node at a time flag nothing.

**Cause.** The head of a merge flagged every item, since a holder may have missed a delivery.

**Fix.** If no holder was lost, a head that knew its items' deliveries when its chain stopped still does, as nobody could give them out meanwhile. For the items that the merge brings, it takes the word of the head that stood in.

**Test.** `queue/merged_items_say_redelivered`. It also checks that declined items keep the flag, and so does the simulator.

**Cost.** None.

## Not fixed

About 2% of the items in such a run still have the flag: those whose head was lost before it had briefed a copy, or that an earlier stand-in took.
The merge's head has no word for their terms. It would need one from every holder, for every term that it was briefed in. That was not built, since a mistake there would leave the flag off a second delivery.
