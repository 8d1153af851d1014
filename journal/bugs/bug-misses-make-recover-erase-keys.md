# Misses and listings made `recover` erase what it was to bring back

**Found by** a model tester, on real processes.

**How it showed.** After a start on wrong segments, a client read or listed while one node was down. `recover` then lost about 500 of 3,000 kept keys.

**Cause.** Beside an old copy, a miss leaves a tombstone and a listing a checkpoint. The right segments were merged below those.

**Fix.** A node that is back is merged only once every holder of its lost partitions has said, in the present term, that it has no tombstone or checkpoint, and none can be made. They are swept when the partition is whole.

**Tests.** `operator/misses_make_recover_erase_the_right_segments` and `operator/listing_makes_recover_erase_the_right_segments`.

**Cost.** The merge waits for holders that are down, until they return, are replaced or are forgotten. Checkpoints are counted by shard, so it may also wait for another partition's repair. `recover` says so after 30 s, and the order stands.

**Not chosen.** A merge that ignores tombstones: it would also ignore those of a repair that overlaps it.
