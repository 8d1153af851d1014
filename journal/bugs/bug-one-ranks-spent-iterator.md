# One rank's spent iterator published half a model

**Found by** a model tester of the clients.

**How it showed.** Two pipeline stages published iterators, and one's had been used already. Both got a version, and samplers streamed half of the layers with no error.

**Cause.** The publish was refused only if no rank had given anything.

**Fix.** It is refused if any rank gave nothing, as the manual says. A rank that has nothing to give stays out of the publish.

**Test.** `weights/one_ranks_spent_iterator_publishes_half_a_model`.

**Cost.** None.
