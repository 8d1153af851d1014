# A client that only listed got empty listings for ever after a restart of all nodes

**Found by** a model tester of the core: 4 of 4 clients saw 0 of 100 keys, as partial, on a whole cluster.

**Cause.** A client learns of a new map from replies. With every chain empty in its own, a listing sent nothing.

**Fix.** Before a listing calls an empty chain partial, some node must have confirmed the map since the call began.

**Test.** `cluster/listing_stays_empty_after_a_restart_of_all`.

**Cost.** A round trip, and up to 40 ms, for each page during such an outage. With no node in reach, the call is `Unavailable`, not partial.
