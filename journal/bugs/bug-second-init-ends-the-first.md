# A second `init` ended the first one's order

**Found by** a model tester, on real processes.

**How it showed.** The first exited with "exists already". Once the second gave up, the nodes waited for ever.

**Cause.** It took another's charter for a cluster.

**Fix.** It goes on until there is a map, and uses the other's charter for as long as that is current.

**Tests.** `second_init_ends_the_first_ones_order`.

**Cost.** None.
