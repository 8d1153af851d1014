# A replacement node was passed over, and the others evicted to hold its share

**Found by** a model tester of the cluster's core. A rolling restart without segments lost 9% of the objects, with three copies or with new addresses.

**Cause.** A stand-in made way for the empty node, and was kept as an old copy. The next edit took it for a member that was back, and gave it the place again.

**Fix.** An old copy records that it was only a stand-in. It then displaces nobody, puts off no fill, and is recruited last.

**Test.** `Planner.AStandInThatMadeWayForANewNodeDoesNotTakeItsPlaceBack`.

**Cost.** A field in etcd's records.

**Not built.** Letting only a copy that was once in sync displace a joiner. A new node that restarts during its fill would lose its place.
