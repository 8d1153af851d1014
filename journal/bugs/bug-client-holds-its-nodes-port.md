# A client connected to itself, and its node could not start

**Found by** a model that read other systems' bug reports.

**How it showed.** The node's port lay in the host's range for outgoing connections. With 64 local clients waiting for it, every start failed with "Address already in use", for the 100 s that were watched.

**Cause.** A caller of a free local port is at last given that same port, and TCP joins the socket to itself.

**Fix.** Every TCP connection of clients and nodes now begins in `wire::begin_connection`, which resets such a socket and reports a refusal.
That alone is too little, since a connection to any other node can be given the port too. So outgoing sockets also have `SO_REUSEADDR`, and a node can listen beside them.

**Not covered.** Other programs' connections. Keep a node's port out of `ip_local_port_range`, or reserve it.

**Tests.** `field/takers_that_come_first_keep_a_node_from_starting` and `Socket.AnOutgoingConnectionDoesNotKeepANodeFromItsPort`.
