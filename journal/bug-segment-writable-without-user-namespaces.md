# Without user namespaces, a client of the node's own user can open the segment for writing

**Found by** earlier models, and shown by a model tester.

**Cause.** `/proc/self/fd/N` opens the file anew, with the rights of its owner. Only a read-only mount stops that, and making one needs a user namespace.

**It has no fix.** A segment outlives its node, so it has a name, and the next process of that user must be able to open it for writing. So can any other process of that
user, by the path and with no descriptor. Withholding shared memory would cost speed and close nothing. A client of another user is refused by the file's mode.
[handshake.md](handshake.md) says why a sealed `memfd` does not serve.

**Test.** `operator/client_can_write_segment_without_user_namespaces`, which is expected to fail.
