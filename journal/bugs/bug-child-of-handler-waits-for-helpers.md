# A child that a signal handler forked in `publish` hung

**Found by** a model tester.

**How it showed.** 7 of 12 children had not ended after 15 s.

**Cause.** `run_helpers` waited for tasks on a thread that only the parent has.

**Fix.** It returns at once in a child, which leaves the state of the puts alone, since a helper may have been changing it. A model that
fixed this found the same mistake among ranks: a child that unwound told the others that its rank had failed. It now leaves their keys alone.

**Tests.** `python/child_of_signal_handler_hangs_in_parents_helpers`, and `test_a_child_that_is_forked_in_a_publish_leaves_it_to_its_parent`.
