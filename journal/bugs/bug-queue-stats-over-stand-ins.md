# `stats()` left out items whose copies were down

**Found by** a model tester of this round's changes to the queues.

**How it showed.** With two of four nodes killed it counted no items, while 58 of 200 remained.

**Cause.** An empty stand-in counted as its partition's head.

**Fix.** A partition with a dormant layer is not covered, so the call fails with `Unavailable`.

**Test.** `tests/bugs/cases/queue/stats_omit_items_whose_copies_are_down.py`.
