# Takes passed over older items in a large cluster

**Found by** a model tester of a cluster of 60 nodes.

**How it showed.** About 1% of takes broke the bound on order, by up to half a second.

**Likely cause.** A node tells one peer at each tick, so a lap of 59 takes 1.18 s, and an advert's age stands still.

**Open. One attempt failed.** A lap of ten ticks at any size, with adverts that age, made it ten times worse: 694 of 4,206 and 731 of 4,101
takes, against 30 of 3,866 without it and 60 of 3,855 on 0.2.0, each on 16 cores. The median wait rose from 1.0 s to 2.7 s. It was taken
out. The two halves were not tried apart.

**Test.** `tests/bugs/cases/queue/takes_pass_over_older_items_in_a_large_cluster.py`, which is expected to fail. It needs more than four cores.
