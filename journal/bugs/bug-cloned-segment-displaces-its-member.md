# A node on a clone of a segment displaced the running member

- **Found by** a model's review, as a lead. The simulated cluster confirmed it.
- **Showed** as a failover of a healthy node, which was then kept out for good. With one copy, the clone's old values were served.
- **Cause:** the clone has the member's id and one more boot, as a restart has.
- **Fix:** a node whose member is listed at another address pings it before it registers, and exits if it is running (`control/succession.cc`).
- **Test:** `ControllerTest.ACloneOfASegmentDoesNotDisplaceItsRunningMember`.
- **Cost:** none if the old address refuses. If it is silent, the node registers 0.5 s later. A member that is paused or cut off just then is still displaced, as by [a snapshot](bug-nothing-remembers-the-last-writes.md).
