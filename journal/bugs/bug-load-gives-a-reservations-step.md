# A load gave an item its reservation's step

**Found by** a model tester, from another's lead.

**How it showed.** Items with no step were reserved at step 1, saved and loaded. A take with `min_step=5` then dropped 18 of 20.

**Cause.** A part with no step takes that of its reservation. A load stores reservations first, and its parts were treated as a writer's.

**Fix.** A load's part keeps the step that it was saved with.

**Test.** `save/load_gives_an_item_the_step_of_its_reservation`.
