# `done` freed items that a share had read as zeros

**Found by** a model tester, on real processes.

**How it showed.** The recipe for epochs lost its host's node, trained on zeros for 4 of 8 items, and freed all 8. A C++ share did the same. In a forked worker, a share could not be finished at all, since it checked its parent's views.

**Cause.** `done` checked only the views of the object that it was called on, once in Python and once in C++.

**Fix.** Each process has one record of the views of its items, by lease. A view is checked when its item is finished, or when its last copy goes. Keeping every view until `done` was rejected: a replay buffer would renew a lease for each item that it has ever sampled, and a later restart of a node would fail reads that were sound.

**Tests.** `epochs_recipe_finishes_a_batch_that_it_read_as_zeros`, `cpp_share_frees_an_item_whose_view_has_failed` and `forked_worker_cannot_finish_its_share_of_a_mapped_batch`.

**Cost.** One more check of each view that goes before `done`. In C++, one failed view now fails the whole call, as in Python.
