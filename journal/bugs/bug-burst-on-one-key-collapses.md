# A burst of puts of one key ran into its timeout

**Found by** a model tester.

**How it showed.** 240 clients each had 64 puts of one key in flight, and read it meanwhile. Two thirds of the puts were `Unavailable`.

**Cause.** A key takes one write in a round trip of its chain. The head queued 4,096 and turned the rest back, and their retries made each round trip longer.

**Fix.** Where 64 or more wait, the head sends only the last of a run of unconditional puts. The others get lower versions, and succeed if it does, as puts that were overwritten at once (`replication/overwrites.h`).
If it fails, they have not happened and are sent again. A retry of a put that may have happened is never skipped.

**Cost.** A skipped put is not counted in a node's `puts`.

**Tests.** `load/burst_of_puts_on_a_hot_key_collapses`, and `BusyPartition.ALongLineOfPutsOfOneKeyEndsAsItsLastDoes`.
