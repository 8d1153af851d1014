# A lease passed its check after its node's restart, if the object was mirrored

**Found by** a model tester.

**How it showed.** The granting node was killed and started, and the key overwritten. The old lease gave the old version as valid.

**Cause.** A read from mirrors checked only the lease's deadline.

**Fix.** After the copy, it pings the lease's own node, and compares incarnations. A read of no bytes came first, but gave every reader a fetch connection to every node.

**Test.** `store/mirrored_lease_passes_after_its_node_restarts`.

**Cost.** One round trip for each call that reads mirrors. Such a read now fails while that node is out of reach, and `get` and `fetch` then take a new lease.
