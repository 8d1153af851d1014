# Idle connections were never closed, and shut out other clients

**Found by** earlier models, by reading, and shown by a model tester.

**How it showed.** A client that had once read on 32 threads held all 16 connections of a node.

**Cause.** A pool dropped only dead connections.

**Fix.** Each pool closes all but its last used connection once they have been idle for 10 s. One stays, because 3,000 clients that dial together cost a node seconds.

**Test.** `clients/idle_fetch_connections_shut_out_other_clients`.

**Cost.** A burst on many threads after 10 s of quiet dials again.
