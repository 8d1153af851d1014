# A merge could confuse keys whose hashes collide

**Found by** a model's reading of the journal. It was shown in unit tests, and not on running nodes.

**How it showed.** A checkpoint's page and a removed prefix's mark hold hashes in place of keys. Two keys with one XXH3 hash are easy to make: one
word of the input cancels the next. A merge would then keep a dead key, drop a live one, or drop the keys of another prefix.

**Cause.** The hash was unkeyed, and is not made to resist that.

**Fix.** Both use SipHash, keyed by the page's version or the mark's term. A flag in the page, and another tag in the mark, tell them from those
that earlier releases have left in their segments.

**Tests.** `Hashes.APageTellsApartKeysThatWereMadeToCollide`, `AMarkTellsApartPrefixesThatWereMadeToCollide` and `ThePagesAndMarksOfEarlierReleasesKeepTheirMeaning`.

**Cost.** A new form of page and of mark. Hashes still have 64 bits, so a dead key survives a merge by chance once in 2^58.

**What stays.** A merge may drop a value that the head had evicted and that an old copy still has. That is the head's eviction, and not a loss:
the chain may have answered a miss on the strength of that page alone, and the merge cannot tell whether it did. A value that must be kept is never evicted.
