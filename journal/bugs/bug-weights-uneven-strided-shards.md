# FSDP2 over tensor parallelism failed on uneven rows

**Found by** a model tester of the connectors.

**How it showed.** With 50,257 rows on a 3 x 2 mesh, two ranks raised `TypeError`. With 7 rows, a rank fetched
row 0 in the place of row 6.

**Cause.** PyTorch's helper for a shard's offset does not cut an uneven strided shard as FSDP does. The check
of its shape was skipped when it was empty.

**Fix.** `_shards.py` cuts by the later placements first, as FSDP does, and compares the shapes unless both
are empty.

**Test.** `test_uneven_rows_are_cut_as_fsdp_cuts_them`. Its first form, on a 2 x 2 mesh, passed without the fix.
