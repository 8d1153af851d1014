# A user's key passed for a queue's

**Found by** a model tester, on real processes.

**How it showed.** Kept puts of `"job/trained/" + key`, with keys from `batch.keys`, missed a second later if the items had names. Otherwise a load renamed them. If the queue had one copy, so had any key that contained an item's.

**Cause.** Nodes and saves know a queue's keys by their form, and any prefix makes the valid key of another queue.

**Fix.** A plain put refuses every key that a node or a save would take for a queue's, or for a node's own record, and says how to name the value. See [the options](../queues/reserved-keys.md).

**Tests.** `kept_put_under_a_named_items_key_vanishes`, `load_renames_kept_keys_that_end_in_an_items_key`, `kept_key_named_after_a_one_copy_item_misses_after_one_loss` and `ReservedKeys`.

**Cost.** A program that stored such keys and happened to lose none must rename them. Each put searches its key for `/~queue/`.
