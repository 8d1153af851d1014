# A restart beside a stuck repair took the headroom

**Found by** a model tester.

**How it showed.** Repair had stopped at 90% on three nodes, which were then restarted in turn. Each filled up, and 98 or more of 100 puts were `Full`.

**Cause,** by reading. A node that returns has no ceiling while it joins any partition that lacks a copy, even one that it never held.

**Fix.** It has no ceiling only for partitions that it held when they were last whole, or that it inherits. [A reserve](../cluster/room-for-repair.md) was the other way.

**Tests.** `cluster/restart_beside_a_stuck_repair_takes_the_headroom` and `Headroom.ANodeThatReturnsMayFillUpOnlyWithWhatWasItsOwn`.
