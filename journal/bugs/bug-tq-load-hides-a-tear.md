# A load made a torn TransferQueue sample readable

**Found by** a model tester of the clients and connectors.

**How it showed.** An overwrite was refused half way. After a save and a load, a read gave one field of each put.

**Cause.** A load numbered the fields anew, so rows from before it were not checked.

**Fix.** A copy holds the sets of fields that were put together, and each sample's rows are restored in the order of their versions. All rows are checked alike.

**Test.** `transfer_queue/load_makes_a_torn_sample_readable`.

**Cost.** A load makes a round of puts for each field.
