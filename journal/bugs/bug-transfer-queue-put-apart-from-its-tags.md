# A save split a TransferQueue overwrite from its tags

**Found by** a model tester.

**How it showed.** An overwrite's fields showed at once, and its tags when the save ended. So it wrote an old tag over one that had been confirmed meanwhile. If it timed out, the sample had new fields and the old tag.

**Cause.** TransferQueue's client sends the tags after `put_data`, which waits for a save before it removes the old rows.

**Fix.** The ledger records fields and tags in one step, and the client's second request is left out.

**Test.** `transfer_queue/tq_put_in_a_save_erases_a_later_tag` and `tq_put_in_a_save_has_its_fields_without_its_tag`.

**Cost.** None. A put makes one call fewer.
