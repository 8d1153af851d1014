# `clear()` left the names of items that had just ended taken

**Found by** a model tester.

**How it showed.** Unfinished items expired or were dropped just before a `clear()` or a load. Up to 19,000 of 20,000 later puts of those names were acknowledged and stored nothing.

**Cause.** The head writes such receipts some ticks later. Until then the item had no key for a survey to find.

**Fix.** A survey for a removal lists, under the partition's lock, the seal's key of every item that has no seal. Removing that key ends what the head owes, and tells the copies. Cancelling the debts as the removal begins was rejected: an item can expire between that and the survey.

**Test.** The cases `clear_leaves_names_of_just_ended_items_taken` and `rollback_loses_items_of_parts_that_were_expiring`.

**Cost.** One more remove for each unfinished item that is cleared.
