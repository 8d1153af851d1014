# The first record of removals had gaps

**Found by** a tester, which was a model, and by the simulator. No release had these bugs.

| How it showed | Fix | Test |
|---|---|---|
| A removed value was still there | A survey that got no reply is never passed over | `simulate --one-copy` |
| An absent item returned over a new reservation, after its `done`, or after one of its keys was removed | Each leaves a mark of the item's name | `one_copy/old_item_returns_*`, `named_items_return_*`, `named_item_returns_*` |
| An item returned after its standby was done, once the receipt had gone | The receipt leaves a mark of its key | `one_copy/item_returns_after_its_standby_*` |
| After a load without `replace`, the node's return delivered the items again | The load marks the queues that it fills | `one_copy/load_while_a_node_is_away_*` |
| Eight removals ended a partition's absent values, beside plain values with long keys | The record's bound counts only its own entries | `one_copy/few_removals_end_*` |

The causes are among the [design's wrong guesses](../cluster/absent-copies.md#wrong-guesses).
