# Fetches of unused stamps filled `/dev/shm`, and killed the node

**Found by** a model tester of the node's core.

**How it showed.** A client fetched one stamp from each page of the sparse slot tables. The kernel found a page for each, and once the file
system was full, the next such fetch ended the node with SIGBUS.

**Cause.** The fetch server took any slot of the geometry for a stamp.

**Fix.** It refuses slots at or above their shard's high-water mark, below which all pages are reserved.

**Test.** `BadFrames.AFetchOutOfRangeIsRefusedAndItsConnectionCarriesOn`.

**Cost.** One more load for each stamp.
