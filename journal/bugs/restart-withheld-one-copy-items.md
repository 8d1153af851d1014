# A clean restart withheld items with one copy

**Found by** a model tester, on real processes.

**How it showed.** After a node's restart, takes got none of its 12 items for 27 s, `stats` counted them as taken, and all said `redelivered`.

**Cause.** The return of a single partition's holder is a merge with its stand-in, and a merge's head waits out every lease. The holder also counted as unaware of its own leases for a TTL after the single partitions were added.

**Fix.** No other node has had the holder's own items, so it opens those at once, under the leases in its segment. Only the stand-in's items wait. A partition that has never had a chain needs no briefing. At first those leases lapsed at once if the stand-in had given way in a planned step, which the simulator found.

**Tests.** `restart_withholds_items_with_one_copy`, `restart_gives_a_held_one_copy_item_to_another_taker` and `restart_makes_new_items_with_one_copy_say_redelivered`.

**Cost.** None.
