# Small puts beside a large one emptied the node

**Found by** a model tester of the fix for [the frozen node](bug-large-put-froze-the-node.md), which brought it in. It was never released.

**How it showed.** With no fault, one put of 64 MiB beside 16-byte puts evicted all 465 objects of 1 MiB from both copies. About 30 had to go.

**Cause.** While the timer evicted for the large put, every other put first evicted its own size, so as not to live on what the timer freed.
That took a whole object each, however large, whatever was free, and even for a put that could not fit.

**Fix.** Those puts share one account, so a victim pays for as many as its size covers. A put evicts only after it has got its room, and
not at all once enough is free for the large one.

**Tests.** The three of `BetweenSteps`, and `tests/bugs/cases/store/small_puts_beside_a_large_one_empty_the_node.py`.

**Cost.** One shared counter, used only while the timer evicts.

**Ruled out,** by reasoning alone: letting those puts evict nothing. Fast writers would take all that each step frees.
