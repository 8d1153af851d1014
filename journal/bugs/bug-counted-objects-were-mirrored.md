# Objects with `reads` were mirrored, and a view of one crashed its reader

**Found by** a model tester, with two nodes on one host and no fault.

**Cause.** A lease kept its key if it was worth mirroring, and the mirrors took a key for that sign. But a lease on a `reads` object keeps its key too, for its count.
So such objects were mirrored from 4 MiB on. A view in place then had the mirror's bytes copied into its read-only mapping.

**Fix.** The choice of a mirror's home asks whether the lease is worth mirroring.

**Tests.** `reads/view_of_a_large_counted_object_crashes` and `store/object_with_reads_is_mirrored`.
