# A finished queue was `Full` of receipts

**Found by** a model tester of the work queues.

**How it showed.** Tiny items filled `--max-objects`, the node restarted, and all were done. Puts to the empty queue were then `Full`.

**Cause.** A restart or a failover forgot which items their writers had confirmed, so each left a receipt in its slot.

**Fix.** The confirmation is a bit of the item's record, and the head tells its copies of it. A new copy hears of a whole backlog in a few entries, one for each run of items that are alike.
The receipt of an item that had changed heads also kept [two `done` calls from succeeding after a merge](bug-queue-done-twice-after-a-merge.md). So a head no longer believes its log
of a `done` from before a merge, and that retry ends in `Unavailable`.

**An earlier attempt** told the copies but not the segment, and lacked that last rule. It was not kept.

**A mistake on the way.** A joiner took a run whose last item it lacked for a count, with a `max_deliveries` of 0, and later set the item aside. 12 of 425 simulated seeds showed it.

**What is left.** An item that an earlier release stored has no confirmation, and leaves a receipt. So does every item of parts, whose name must stay shut.
That is open: `queue/names_of_done_items_of_parts_fill_the_table`. A repeated part must do nothing for 10 minutes, and names may be done at any rate, so a bounded node must at some point refuse a put or forget a name.
To forget one would deliver an item twice. To pack names more tightly only moves the point, and the default table already has a slot for each 64 B of memory.

**Test.** The case `finished_queue_is_full_of_receipts`, and `Backlog.TellsOfAWholeBacklogsConfirmationsInFewEntries`.

**Cost.** For each item, one more entry in a letter, and one more turn of its shard's lock on each copy.
