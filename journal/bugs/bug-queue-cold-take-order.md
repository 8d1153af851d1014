# A first take passed over older items

**Found by** a model tester of the work queues.

**How it showed.** A trainer with steps of over 120 s never got the old items of other nodes.

**Cause.** A node that had had no taker had heard no adverts, and gave its own items.

**Fix.** It gives none, and the taker asks every node and goes by age.

**Test.** `tests/bugs/cases/queue/first_take_passes_over_older_items.py`.

**Cost.** Such a take asks every node.
