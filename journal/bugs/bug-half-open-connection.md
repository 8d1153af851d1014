# A write on a half-open connection took its whole timeout, and failed

**Found by** a model tester.

**How it showed.** A reset that only the node saw left a put waiting for 20 s in a whole cluster.

**Cause.** Nothing was sent on the connection while the call waited, and keepalive begins at 45 s.

**Fix.** A call that has no limit on silence pings its connection after each second of it. A dead far end then resets it, and the call retries.

**Test.** `replication/put_fails_on_a_half_open_connection`.

**Cost.** One ping a second on each TCP connection where such a call waits.
