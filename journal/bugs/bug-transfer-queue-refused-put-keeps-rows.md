# TransferQueue puts that the controller refused kept their rows

**Found by** a model tester.

**How it showed.** On TransferQueue 0.2, overwrites of one 2 MiB sample with the wrong dtype filled a node of 32 MiB.

**Cause.** The controller's error did not say that nothing had been recorded, so the put left its rows for the sample's clear.

**Fix.** The ledger [checks the columns itself](bug-transfer-queue-refused-column.md), before any change, and the put removes its rows on that refusal. After any other error of the controller they stay until the clear, since some may have been recorded.

**Test.** `test_a_put_that_the_controller_cannot_describe_changes_nothing` in `python/tests/transfer_queue_cases.py`.

**Cost.** None.
