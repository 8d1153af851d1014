# A node that had been full of kept objects never got its copies back

**Found by** a model's review of the journal, and then reproduced. Four nodes were filled with kept objects until they refused puts, and one was restarted
with no segment. After 40 s it was not ready, and 27 partitions had one copy.

**Cause.** Puts may fill a node, but repair stopped at 98% even on a node that was taking its own share back.

**Fix.** That ceiling is gone. Nodes that only take over from another still stop at 90%.

**Test.** `RollingRestart.WithNoSegmentsRefillsNodesThatHaveRefusedPuts`.

**Cost.** Such a node has no room for puts afterwards, as before its restart.

**Not fixed.** Where the nodes that are left cannot hold every copy, repair cannot end, and a new node is rightly not ready.
