# A read error on etcd's certificate aborted every node

**Found** by a model tester. Four seconds of EIO during a stall of etcd ended all nodes, and lost every object that had no segment.

**Cause.** `istreambuf_iterator` throws on a read error, in a pool's thread.

**Fix.** The file is read without exceptions. One that cannot be read fails the connection, and no longer stands for gRPC's default roots.

**Tests.** `tests/bugs/cases/operator/read_error_of_a_certificate_aborts_every_node.py`.
