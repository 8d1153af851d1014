# A detached batch took back what its share had handed back

**Found by** a model tester, on real processes.

**How it showed.** After two nodes were killed, about 30 of 200 items stayed taken until their taker closed.

**Cause.** A restarted head took up the renewal of a shared claim that its segment did not name.

**Fix.** A head that has heard of every lease refuses such a renewal. A first fix refused it on any head that had counted the delivery, and a model tester showed that live shares then lost their items in a double failure.

**Tests.** `detached_batch_takes_back_what_its_share_handed_back` and `shared_lease_ends_in_restarts_and_a_failover`.

**Cost.** None. A head that may have missed leases must still believe the renewal.
