# First deliveries said `redelivered` after a merge

**Found by** two model testers, in runs that restarted pairs of nodes.

**How it showed.** Both nodes of a partition were down at once, others stood in, and the two returned on their segments. All of its items then had the flag, though no taker had run. Restarts and wipes of one node at a time flag nothing.

**Cause.** The head of a merge flagged every item, since a holder may have missed a delivery.

**Fix.** If no holder was lost, a head that knew its items' deliveries when its chain stopped still does, as nobody could give them out meanwhile.

**Test.** `queue/merged_items_say_redelivered`. It also checks that declined items keep the flag, and so does the simulator.

**Cost.** None.

## Not fixed: the items that the merge brings

Those that were put on the stand-ins still have the flag, about 2% of such a run's. So do all, if the merge's head restarts or changes. The case is `queue/items_of_stand_ins_say_redelivered`.

**An attempt that failed** took the last head's word for them, as in a planned move. It changed nothing: the stand-ins' chain stops before the merge begins, so no head resigns to another.
Each holder would have to say for which terms it knows every delivery. That was not built, since a mistake there would leave the flag off a second delivery.
