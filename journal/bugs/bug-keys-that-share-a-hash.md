# Keys that share a hash stopped other clients

**Found by** a model tester.

**How it showed.** A job of 1 MiB put 8,000 such keys, and hundreds of another client's puts failed.

**Cause.** A lookup read every entry at the key's position, and walked them all again for each that did not match. The table of puts in flight went by the same hash.

**Fix.** At most four cells of an index share a position, and none lies over 1,024 cells from its home. Other entries go into a tree, ordered by position and then by SipHash.
So a lookup reads at most nine entries, whether keys share a position or only lie close. Puts in flight are found by their text.

**Not chosen.** Refusing a key whose position is crowded is simpler, but lets one job shut out a chosen key of another.

**Tests.** `Index.KeysThatWereMadeToCrowdAreEachFoundInAFewTries` and `field/keys_that_share_a_hash_stop_the_cluster`.

**Cost.** 32 more bytes for each partition.

## Checkpoints and listings

A model's reading showed that neither could stop within a position. So a checkpoint never passed one with more than 64 values, and a listing put them all on one page.

**Fix.** A checkpoint covers such a position in slices, each for a range of a strong hash. A listing's cursor has 18 bits of such a hash, in bits that were unused.

**Tests.** `Checkpoints.PassAPositionWithMoreValuesThanAPageHolds` and `field/keys_that_share_a_hash_come_in_one_page`.

**Cost.** Each slice, and each page of a listing, reads all the keys at its position. Keys that agree in the 18 bits too still share a page, which takes about 260,000 tries for each.
