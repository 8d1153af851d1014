# A reader's `min_step` left items behind for good

**Found by** a model tester, on real processes.

**How it showed.** Unfinished items filled the `limit` though every reader had dropped their step. Set-aside items were reported as dropped, and kept their memory and places.

**Cause.** A reader dropped only ready tickets. An unfinished item has none, and a set-aside ticket was replaced by a receipt, as a plain item is.

**Fix.** Both now store the reader's end mark. Unfinished items are listed by reader and step.

**Tests.** `unfinished_items_with_readers_are_never_dropped` and `dropping_a_readers_set_aside_item_strands_it`.

**Cost.** None.
