# A merge brought back an old copy's count of reads

**Found by** the simulator, in seed 67 of `--hosts`.

**How it showed.** A `reads=3` object was delivered after its third counted read.

**Cause.** Expired leases had made it evictable, and a stand-in evicted it. A checkpoint listed the value, so the stand-in dropped its tombstone too. The head was then lost, and the merge took the value from an old copy that had missed a read.

**Fix.** A copy keeps the tombstone of a counted value for as long as pages list it.

**Test.** That seed, which `simulation_of_hosts` runs.

**Cost.** Such a tombstone keeps its slot until the head has lost the value too, or the repair ends.
