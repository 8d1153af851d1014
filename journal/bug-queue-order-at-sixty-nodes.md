# Takes passed over older items in a large cluster

**Found by** a model tester of a cluster of 60 nodes.

**How it showed.** About 1% of takes broke the bound on order, by up to half a second.

**Cause.** A node told one peer at each tick, so a lap of 59 took 1.18 s, and an advert's age stood still.

**Fix.** A lap takes ten ticks at any size, and an advert ages.

**Test.** `tests/bugs/cases/queue/takes_pass_over_older_items_in_a_large_cluster.py`.

**Cost.** Up to six times the adverts at 60 nodes, while there is a backlog.
