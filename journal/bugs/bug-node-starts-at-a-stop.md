# Open: a node that starts just at a `stop` keeps running

**Found by** a model. `operator/node_that_starts_at_a_stop_keeps_running` is expected to fail.

**Why no node can mend it.** A process that has met a running member stops with it. One that first gets to run after the stop finds the same segment, etcd and silent peers as the first node of the next start,
which must keep running. Only their start times differ, and no promise rests on two machines' clocks.

**Not built.** `stop` could knock at the addresses of members that are down, and name any that listens. That misses a process which has yet to bind its port.

A lease in etcd could time the stop with no shared clock, for a process to compare with its own age. But etcd renews every lease when its leader changes, so a proper start would then exit with code 0, and stay down.
That is worse than a node that runs on, and loses nothing.

**Measured** on etcd itself: a lease gives its age only in whole seconds, and one that was 13 s old had all its time again once etcd had restarted. So even with no change of leader, a start within a second of the stop cannot be placed before or after it.
