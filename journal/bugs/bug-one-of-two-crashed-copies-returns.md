# Keys wait though one of two crashed copies is back

**Found by** a model that read the history. Release 0.3.0 served all but `reads` objects from the first copy to return, and two tests of that were deleted with [the change](../cluster/reopening.md).

**No fix exists** that keeps the promises. Take two histories. In one, A and B crash at time t, and A restarts. In the other, A's machine is snapshotted at t, a key is overwritten, both crash, and A starts on the snapshot.
A put writes nothing to etcd or to a third node, so all that runs is the same in both. To serve in the first is to serve an overwritten value in the second, which a tester showed for 300 keys of 300. Only B can tell them apart.
No timer helps, since B's silence is the same in both. A mark in the file's own metadata is restored with it.

So the keys wait, new puts go on, and `leasehold forget` lets an operator say that B is gone.

**Test.** `cluster/one_of_two_crashed_copies_is_believed` has taken the place of the deleted ones. Kept and `reads` objects are never missing meanwhile, and one copy then restores both.
