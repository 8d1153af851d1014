# Two heads gave one item to two takers

**Found by** the simulator, and shown on processes by a model tester of the core.

**How it showed.** With one node alone with etcd and the other three vouching for each other, 59 and 79 of 200 items had two live takers.

**Cause.** Keys are safe there because one node can acknowledge no write. A take writes nothing, so the lone node delivered from partitions that it had given itself.

**Fix.** A node delivers inherited items only once some other node has its map. None adopts it while the others' word holds. Items are no longer all marked as redelivered while a node is silent.

**Test.** `Handovers.ANodeThatAloneHasTheNewMapDeliversNothingThatItTookOver`.

**Cost.** About one tick more after a failover. The last node up of four or more withholds what it took over; no `done` could succeed there.

Refusing takes on the side of the three was rejected: the lone node would still give away items that they had leased before the split.
