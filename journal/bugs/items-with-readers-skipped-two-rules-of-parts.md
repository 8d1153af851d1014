# Items with readers skipped two rules of `parts`

**Found by** a model tester, on real processes.

**How it showed.** A queue held 6.0 times its `limit` with no taker. Writers could give `parts=2` and `parts=3`, and the item stayed unfinished.

**Cause.** An item with readers always counted as growing, so a finished one seemed quiet and passed the overdraft on. Its ruling had no check of the count.

**Fix.** One that has all the parts that its writers named counts as finished, and another count is refused.

**Tests.** `finished_items_with_readers_pass_the_overdraft_on` and `writers_for_readers_may_disagree_about_parts`.

**Cost.** None.
