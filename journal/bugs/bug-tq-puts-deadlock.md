# TransferQueue puts that waited for room deadlocked each other

**Found by** a model tester.

**How it showed.** Twelve puts of an eighth of the node each held some rows, and none ended before its `wait`.

**Cause.** Each waited for its next row while it held the earlier ones, which no consumer could clear.

**Fix.** The ledger gives one put at a time the turn to wait while it holds rows. Another waits only for the row that was refused, with nothing else stored, and gives all back if the rest do not fit. So a dead holder of the turn blocks nobody. A strict queue would have made every put wait for one full node.

**Test.** `transfer_queue/tq_waiting_puts_deadlock_each_other`.

**Cost.** A put that lacks room may send its rows several times. Two jobs with no limits can still each have one put that holds rows.
