# A save shuffled the items that were done meanwhile

**Found by** a model tester.

**How it showed.** Half of 400 loaded items followed a younger one.

**Cause.** An item's age was looked up when the save reached it. All that had gone by then got one age.

**Fix.** Ages are copied at the cut.

**Tests.** The case `save_shuffles_items_that_are_done_meanwhile`.

**Cost.** None.
