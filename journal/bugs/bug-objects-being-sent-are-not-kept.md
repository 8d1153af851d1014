# A node forgot the objects that it was sending

**Found by** a model that traced why repair still filled a table of large records.

**How it showed.** A shard that was full reported that half of it was kept, so fills went past the 90% at which repair stops.

**Cause.** The store files an object nowhere while it is being sent, and after a loss every node sends and receives at once. The count of kept bytes made up for that only for `keep` objects, and that of the table for none.

**Fix.** Both now count every live object that cannot be evicted, those with `reads` included.

**Tests.** `OneNode.AnObjectWithReadsCountsAsKeptWhileRepairSendsIt`, and `operator/repair_fills_the_table_with_large_records`.
