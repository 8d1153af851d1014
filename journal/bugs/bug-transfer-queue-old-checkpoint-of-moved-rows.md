# A checkpoint of 0.3.0 erased samples that `save` and `load` had moved

**Found by** a model tester.

**How it showed.** `tq.load_checkpoint` of a checkpoint without storage returned, having removed every row of the namespace.

**Cause.** Such a checkpoint knows its rows by their versions, which a load renews. All were taken for later writes.

**Fix.** A row with a new version is restored if its header names the put that the controller recorded. If there is such a row, or no row has its old version, then rows may have been moved. Any other changed row is then in doubt, and the load is refused with nothing changed. Rows from before 0.3.0 name no put, so they are always in doubt once moved.

**Test.** `transfer_queue/tq_old_checkpoint_erases_samples_that_were_restored`, and `python/tests/transfer_queue_release_cases.py`.

**Cost.** An old checkpoint whose remaining rows have all been overwritten is refused too. It used to load with no readable sample.
