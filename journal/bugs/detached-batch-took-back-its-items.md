# A detached batch took back what its share had handed back

**Found by** a model tester, on real processes.

**How it showed.** After two nodes were killed, about 30 of 200 items stayed taken until their taker closed.

**Cause.** A restarted head took up the renewal of a shared claim that its segment did not name.

**Fix.** It takes one up only if that delivery is later than those that it has counted.

**Tests.** `detached_batch_takes_back_what_its_share_handed_back`.

**Cost.** A share loses its lease if a new head has its delivery's count but not its claim.
