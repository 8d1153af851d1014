# A write landed after it had been fenced off

**Found by** the simulator's load of placed puts, in seeds 10 and 434 of its first 600. Named writes had the same hole, but no check looked for it.

**How it showed.** A client gave a put up, fenced it off and removed its key. Two seconds later the put arrived, and was stored.

**Cause.** The client's clock had stepped forward, so the put's floor was ahead of its head's clock. A fence rose only to that clock. By the time the put arrived, its floor was both valid and above the fence.
A retry had never had this hole, since it carries the floor of the attempt before it, and waits for the head to reach that.

**Fix.** A fence now names that floor too. The head answers `Busy` until it has reached it, and then raises the fence above it.

**Not chosen.** A fence for that write alone, at any height, would not wait. But the head would have to remember it for as long as the step was large, in a list that clients could fill.

**Test.** `OneNode.AWriteWhoseFloorIsAheadOfTheClockIsFencedOffOnlyOnceThatCanStopIt`, and `simulate --placed`.

**Cost.** After such a step, a write of the same key waits for as long as the step was.
