# Without user namespaces, a client of the node's own user can open the segment for writing

**Found by** earlier models, and shown by a model tester.

**Cause.** `/proc/self/fd/N` opens the file anew, with the rights of its owner. Only a read-only mount stops that, and making one needs a user namespace.

**On the node's own file system, it has no fix.** A segment outlives its node, so it has a name, and the next process of that user must be able to open it for writing. So can any other process of that
user, by the path and with no descriptor. A client of another user is refused by the file's mode.

Withholding shared memory would stop only a client in another container, which cannot see the path. That was rejected: every node under Docker's default profile would lose it, and such
a client holds the secret, with which it can overwrite any object anyway. No accident reopens a descriptor.
[handshake.md](../cluster/handshake.md) says why a sealed `memfd` does not serve.

**Test.** `operator/client_can_write_segment_without_user_namespaces`, which is expected to fail.
