# A TransferQueue put that had timed out replaced a later put

**Found by** a model tester.

**How it showed.** Reads gave the old value for good, in 12 of 12 rounds.

**Cause.** Its `commit` stayed queued in the controller, which served the newer socket first.

**Fix.** A commit or a clear of fields marks the earlier puts that it overtakes. The ledger answers the commit of such a put by asking for it again, which only a caller that still waits does. To drop just the overtaken rows would have made a live put take effect in part.

**Test.** `transfer_queue/tq_timed_out_put_replaces_a_later_put`.

**Cost.** One more call of the controller for a put that is overtaken.
