# A standby can outlast its item's receipt

**Found by** a model's review of the documents.

**How it showed.** A standby that cannot ask about its item for an hour after the item was done is delivered as a second item.

**Cause.** A receipt ends by its `ttl`, whether or not a standby still needs it.

**Fix.** None yet. A standby that knows its age cannot tell either: to deliver it may repeat the item, and to drop it may lose it. Receipts must lose their `ttl`, and be swept once every partition has been seen with no undecided standby. That needs an index of receipts, and was not built.

**Test.** `tests/bugs/cases/queue/standby_outlasts_its_receipt.py`, which is expected to fail.
