# `idle_ttl` missed clients that were there, and counted one that was closed

**Found by** a model tester.

**How it showed.** Jobs were removed while their clients were connected to a cut-off node, after one reset of a connection, or when the only client was a forked child's. A closed client kept its job while a variable referred to a released lease.

**Cause.** A client stayed with any node that answered a ping, but a census asks only members that are up. A lost connection had no grace, though a client dials again only every 2 s. A child made its own connections only at its first call. A lease keeps its client's core, whose pings went on.

**Fix.** A client moves on from a node that says it is not serving. A job stays for at least 10 s after its last connection. Python connects a job's clients in a child as it forks. A closed client drops each connection that is not in use.

**Tests.** `jobs/idle_ttl_misses_a_client_of_a_cut_off_node`, `jobs/one_reset_removes_a_job_that_has_a_client`, `jobs/idle_ttl_ignores_a_child_that_has_made_no_call` and `jobs/closed_client_keeps_an_idle_job`.

**Cost.** An `idle_ttl` under 10 s acts as 10 s after a client. Each forked Python child of a job's client has a thread and a connection.

**A regression.** The child's first connections were among its own descriptors. A model tester's daemon closed those, and the client then closed one of its files. So until its first call, the child's thread has a table of descriptors of its own.

**No fix exists** for a client that stays paused or cut off, after its connections have broken, for longer than the `idle_ttl`. The nodes see exactly what they would see had it died, and removing a dead client's job is what the setting asks for.
A forked C++ child that has made no call is such a client: a library cannot safely start a thread in a `pthread_atfork` handler, which also runs before every `exec`.
