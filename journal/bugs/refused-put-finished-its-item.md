# A put that a copy refused made its item look finished

**Found by** a model tester, on real processes.

**How it showed.** On full nodes, the recipe's `sample_one` returned for 12 to 18 of 40 episodes that were never stored. Reservations also ended while their puts waited, so a queue passed its `max_items` and items lost their steps.

**Cause.** The head submits an item's seal right behind its last part. A fuller copy refused the part and took the empty seal, and a stored seal alone meant "finished".

**Fix.** `Assembly::is_finished` needs the seal and all the parts together. Both the answer to `reserve` and the end of a reservation use it.

**Tests.** `reserve_says_that_a_refused_item_is_finished` and `refused_put_ends_its_reservation`.

**Cost.** None.
