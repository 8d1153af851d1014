# One flipped bit in a segment's node state erased both copies, or ended every ttl

- **Found by** a model's list of the limits that the documents admitted, and shown by a model tester of the operator's tools.
- **Showed** as 500 of 500 kept keys missing with no loss counted, after a flip in a partition's `since`. The node erased its copy, and the other was then checked against the empty one.
  A flip in the clock's offset ended 1,000 of 1,000 objects.
- **Cause:** only slots and records had checks.
- **Fix:** each partition's numbers, the cluster and hashing, the clock's offset and each write log have one (`store/check.h`). A damaged log is forgotten, and the rest refuse the segment.
  A check is suspended during a change, as a slot's is, so a kill is never taken for damage.
- **Tests:** `store/node_state_test.cc`.
- **Cost:** a few stores in each write, to cache lines that it touches already; not measured. A start reads the write logs, 128 MiB at most.
- **What is left:** a slot's expiry, and its bit for not having reached `copies` nodes. Both change without the slot's seal, the first on the path of every lease.
