# A key that a whole listing left out came back

**Found by** a model's reading of the journal, and shown by a model tester of field use.

**How it showed.** A alone evicted 20 keys, and B, which had them, was killed. A listing left them out and was not partial. A was lost,
B restarted, and all 20 were back.

**Cause.** A listing recorded nothing, so a merge could not tell those keys from ones that A still had.

**Fix.** Where a holder is outside the chain, the head answers a listing only once a checkpoint of this term has reached every copy. It names
the matching keys that have gone since, and the client looks those up, which records their misses. With too few nodes up to hold a
record, the listing says that it is partial. `remove_prefix` has its marks, and does not wait.

**Tests.** `Checkpoints.AListingWaitsForOneAndNamesWhatHasGoneSince` and `AListingIsPartialWhereTooFewNodesAreUpToHoldOne`.

**Cost.** The first listing in each term of a repair waits for a checkpoint. While such a partition has tombstones, a listing reads all its
entries. `List` and `FindVacant` have one more field.

**Ruled out.** Letting the head record those misses and say `Busy` meanwhile: on a full node, more are evicted before each retry.
