# A node on its old segment said `ready` while its copies had no room

**Found by** a model's review of the documents. The next restart would then take the only copy in sync.

**Cause.** Readiness skipped every partition that was marked `no_room`, so that a cluster could start one node at a time.

**Fix.** It skips one only while another of its holders is down, since that node's return may be what makes room.

**Test.** `Safety.ANodeIsNotReadyWhileItsOldCopiesHaveNoRoom`.

**Cost.** A rolling restart stops at such a node until there is room.
