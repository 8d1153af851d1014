# A put that fitted evicted half a node, or the wrong object

**Found by** a model tester.

**How it showed.** A put of 8 KiB evicted an object of 128 MiB, with 2 MiB free. A held and often read object was evicted from its other copy as if cold. A kill during a restart lost the order of eviction.

**Cause.** The first victim that only kept holes large could be of any size. Only one grant in 64 of a leased object was hinted. Recovery overwrote each slot's place long before it filed it.

**Fix.** Such victims stay within the slack. Each new window of an object's leases is hinted, renewals too. A slot keeps its place until the moment that it is filed.

**Tests.** `store/small_put_that_fits_evicts_half_the_node`, `store/held_object_is_evicted_from_its_other_copy` and `store/kill_during_a_restart_loses_the_order_of_eviction`.

**Cost.** Up to four more hints a second for a held object.

**What failed.** Stopping at an object that is too large let small values use up every scrap, and `SimulatedStore.DoesNotMakeALargeValueOfDust` fell to 14 KB a piece, against its bound of 20. So the evictor passes over that object and counts what it takes out of turn. The object goes once a put would not have fitted without those bytes.
That first had no bound on age, and a model tester saw each put evict the one before it, beside old shards: `store/each_put_evicts_the_one_before_it`. Victims out of turn must now be nearly as old.
