# A flipped bit was acted on before it was mended

**Found by** a model tester of the operator's tools.

**How it showed.** With one bit flipped in its count of reads, a `reads=2` object went at its first read, from the intact copy too. One in an extent crashed the node.

**Cause.** A lookup checked the seal only if the key differed. Releases, timers and the index of prefixes did not check it at all.

**Fix.** Every way to an entry checks its seal first: by key, by token, by timer, by eviction queue and by prefix.

**Tests.** `Mending.ALookupAReleaseAndAPrefixActOnNoFlippedBit`, and the case `store/one_flipped_bit_consumes_an_object_on_both_copies`.

**Cost.** A CRC of the record for each lookup and release, and about four for each put. It was not measured apart.

**Not covered.** The seal leaves out a slot's lease, its links in a queue and its stamp, which change at every use. [Other checks](../store/damage.md) have since covered the first two.
