# Each new lease went back to a damaged copy

**Found by** a model tester of the operator's tools.

**How it showed.** `leasehold get` failed for about half of 40 keys that had one flipped bit on one copy.

**Cause.** Only the retry inside a get turned to another copy.

**Fix.** The client remembers where a key has failed its checksum, and asks that copy last.

A gather, which the node checks itself, was left out at first, so `read_slices` kept going back to such a copy.

**Tests.** `Reads.ALeaseAfterAFailedChecksumComesFromAnotherCopy` and `Mirror.ALeaseAfterAGatherOfDamagedBytesComesFromAnotherCopy`.

**Cost.** None.
