# One put of 13 MiB evicted the whole node

**Found by** a model tester of the node's core.

**How it showed.** On a node of 600 MiB with a zone for large values, a put evicted 566 MiB. Six racing writers did the same with no zone.

**Cause.** Any failed allocation was taken to mean that the free bytes were dust, and evicted one object for each 64 KiB of the put, whatever
their sizes. It also failed when another thread had taken the bytes, or when they lay in the zone, of which only a part was left out of the count.

**Fix.** The count leaves out all that is free in a spared zone. Only a value that can have too many pieces, and whose bytes are still
free, evicts for dust, and then a sixteenth of its own size.

**Test.** `Eviction.NoPutBesideTheZoneOfLargeValuesEvictsFarMoreThanItsSize`. Its first form had one large value, and passed without the fix.

**Cost.** None that was measured.
