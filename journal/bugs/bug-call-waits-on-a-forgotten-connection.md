# A call spent its whole timeout on one dead connection

**Found by** a model that read other systems' bug reports.

**How it showed.** A firewall forgot a client's connections, and new ones worked at once. The next get on a lone node was `Unavailable` after 10 s. A waiting take had its item 19 s late, and a waiting get 27 s late.

**Cause.** A connection with unacknowledged bytes was reset only when a call gave up on it.

**Fix.** Once a call has heard nothing for 0.1 s, `wire::PathWatch` looks at the socket, and has the kernel probe it if it is idle. After 0.25 s with no acknowledgement it opens a second, bare connection.
If that is answered and the first stays silent for 1 s more, the first is closed, with the idle ones to that node, and the calls try again.

**Rejected.** Resetting after any second of silence, or `TCP_USER_TIMEOUT`. Neither can tell this from a cut, and a connection that is only cut may yet bring a grant or a queue's item, which would otherwise wait out its lease.
For the same reason the wait grows, up to 2.5 s, if the second connection was slow to be answered: a cut has then just ended, and TCP has yet to try again.

**Cost.** A call that waits makes a `getsockopt` each time it wakes, and its connection is probed each second. Calls that are answered within 0.1 s do nothing new.

**Not covered.** A proxy that acknowledges bytes and does not pass them on looks like a slow node. An item that a node has sent into the dead connection waits for its lease.

**Tests.** `field/get_fails_on_a_connection_that_a_firewall_forgot` and `field/calls_wait_on_connections_that_a_firewall_forgot`.
