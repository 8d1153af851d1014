# A removed item of parts returned after a failover, or swallowed the next

**Found by** a model tester.

**How it showed.** The head was killed just after `remove` gave `True`. Of 900 items, up to 56 were delivered, and about 300 mixed with their namesakes. With no fault, parts of 4 MiB that were put straight after the remove were lost.

**Cause.** Only the head's memory said that the other keys must go, and they went at later ticks. Meanwhile a writer of a large part looked its key up, found the old one, and took that for success.

**Fix.** The client's remove becomes the put of a receipt that says so. The removes of all the keys follow it, and the answer waits for them. A new head that finds such a receipt finishes the job. A writer that finds a part's key sends its put anyway, and the head decides.

**Test.** The cases `removed_item_of_parts_returns_after_a_failover` and `large_parts_put_after_their_item_is_removed_are_lost`, and `test_all_of_an_item_has_gone_when_the_remove_of_one_key_returns`.

**Cost.** Up to two more writes for each item that is removed or cleared. A repeat of a large part sends its bytes. If the receipt finds no slot, the keys go without it.
