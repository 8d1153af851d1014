# A standby outlasted its item's receipt

**Found by** a model's review of the documents.

**How it showed.** A standby that could not ask about its item for an hour after the item was done was delivered as a second item.

**Cause.** A receipt ended by its `ttl`, whether or not a standby still needed it. A writer with a long `wait` could also make its standby after that.

**Fix.** Receipts have no `ttl`. Once one is 10 minutes old, its head asks every head whether it has an undecided standby, and removes it
if the answers cover all partitions. A writer gives up 5 minutes after an attempt that may have landed.

**Test.** The cases `queue/standby_outlasts_its_receipt`, `queue/waiting_writer_outlasts_its_receipt` and `queue/receipts_stay_until_no_standby_needs_them`.

**Cost.** About 40 bytes of heap for a receipt, and a question to each node every 5 s while old ones wait. They stay for as long as some partition has no complete
copy up, and their age starts again at a restart. Receipts that 0.2.0 stored keep their hour.

That left out [a writer that is frozen](bug-queue-frozen-writer.md) between that check and sending its attempt.

A standby that knows its age cannot help: to deliver it may repeat the item, and to drop it may lose it.
