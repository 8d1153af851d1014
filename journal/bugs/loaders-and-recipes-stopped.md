# Loaders and two recipes stopped early

**Found by** a model tester, on real processes.

**How it showed.** With persistent workers, a job stopped after 9 of 24 steps with every item taken. Under `max_items`, the `DataLoader` recipe ended after 12 of 80 rollouts. One second on a full node set aside all episodes of the multi-turn recipe. New workers could not fetch shares once their trainer's first address had left the cluster.

**Cause.** A loader drops what it has prefetched at each epoch, and nothing ended a detached share. One recipe took an empty batch for the end while it held all the places, and the other had no `wait`. A share's pickle had only the client's own addresses.

**Fix.** A share that a loader's worker has detached is handed back when its one receiver drops it unused. That cannot hold for every detached share, since ranks may each get a copy that only one of them finishes. The recipes go on while they hold batches, and wait for room. A share's pickle also names three current members.

**Tests.** `loader_with_persistent_workers_keeps_prefetched_items_for_ever`, `loader_recipe_ends_early_under_max_items`, `shares_fail_for_good_once_the_first_address_is_gone` and `test_a_turn_waits_for_room`.

**Cost.** None.
