# One refused holder stopped the other `reads` objects of its partition

**Found by** a model tester of the fixes to holders. One of them caused it, and no release had it.

**How it showed.** A client held one `reads=1` lease, and both copies crashed. Fresh copies took new `reads=1` objects, and their head restarted. All 20 gets of those, which nobody held, were `Unavailable`.

**Cause.** The head lacked the holder's key, and said `Unknown` to it ten times a second. Each refusal started the wait for holders again, for every object of an earlier term.

**Fix.** A head that answers reads now waits only on the key whose holder it has turned away, also while that key is being restored. One that answers none still waits on the whole partition.

**Rejected.** To send the holder's version, and wait on the objects up to it. Older objects that a stuck merge has already brought would still be stopped.

**Cost.** About 30 bytes of the node's heap for each such key. A holder with more leases than it can ask about in 0.5 s is waited for only on those that it reaches.

**Test.** `reads/refused_holder_stops_other_reads_objects`.
