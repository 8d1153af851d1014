# A standby and a table of receipts waited for each other

**Found by** a model tester of the cluster, by reading. A case then showed it.

**How it showed.** An acknowledged item was never delivered, and a shard stayed full of receipts for ever.

**Cause.** A standby is decided by a receipt under its item's key, which needs a slot. No receipt went while any standby was undecided.

**Fix.** A head that is asked lists which standbys are undecided, by a short hash of the item's key. Only the receipts with such a hash stay.

**Test.** The case `queue/standby_and_receipts_wait_for_each_other`.

**Cost.** Two bytes in an answer for each undecided standby, up to 32 KiB. The standby still waits for the receipts' 10 minutes.
