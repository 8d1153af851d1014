# A client that connected while it put crashed the node

**Found** by a model tester. The last copy died of SIGSEGV within a second, on a busy core.

**Cause.** A session published its return address from the greeting thread, before its connection had a loop. Another thread answered on it.

**Fix.** The session is opened on the connection's own loop, and `Connection::owner` is gone. Setting the owner earlier would have left a half-built
session in reach.

**Tests.** `tests/bugs/cases/replication/new_connection_crashes_a_last_copy.py`.
