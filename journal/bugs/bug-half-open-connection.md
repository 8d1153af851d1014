# A write on a half-open connection took its whole timeout, and failed

**Found by** a model tester.

**How it showed.** A reset that only the node saw left a put waiting for 20 s in a whole cluster.

**Cause.** Nothing was sent on the connection while the call waited, and keepalive begins at 45 s.

**Fix.** A call that has no limit on silence pings its connection after each second of it. A dead far end then resets it, and the call retries.

**Test.** `replication/put_fails_on_a_half_open_connection`.

**Cost.** One ping a second on each TCP connection where such a call waits.

## A half-open handshake

**Found by** a model tester.

**How it showed.** A node's end of a new connection was reset as it greeted the client. That client's calls then failed for 7 s, while a new client was served.

**Cause.** The node speaks first, so a dial sends nothing and never meets the reset. `Dial::hopeless` keeps it for 8 s, and each later call takes it from the pool.

**Fix.** The kernel probes a socket after each second of silence until its handshake is over, and the node's reset then closes it. Such a dial looks like one in a busy node's queue, where a new one would be last, so a shorter wait would have harmed those. A busy node's kernel answers the probes.

**Test.** `clients/gets_fail_on_a_half_open_handshake`.

**Cost.** Four more system calls for each connection.
