# A renewal whose answer is lost shuts out other readers

**Found by** a model tester.

**How it shows.** One connection is reset as a renewal is answered. The holder renews again and releases, and another reader of the `reads=2` object is `Unavailable` for the TTL.

**Cause.** The node has issued a fresh token that nobody has. Unlike a lookup, a renewal has no id by which its client could name it.

**Not yet tried.** To give a renewal a search id, and name it as a lost lookup is named. The old token cannot serve as that id: two threads may renew it at once, and the holder keeps whichever answer comes first.

**Test.** `reads/lost_renewal_keeps_an_object_from_other_readers`, expected to fail.
