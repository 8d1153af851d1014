# Huge batches dropped releases and counts

**Found by** a model tester.

**How it showed.** Of 1.1 million leases released unread, 51,424 expired, and their `reads=1` objects were evicted. Of 4.25 million gets, 55,696 never counted.

**Cause.** Each list had a fixed bound, past which it dropped entries without a word.

**Fix.** Both bounds are gone. An entry is smaller than the lease that it replaces, and old releases still expire.

**Test.** `ReleasesTest.AreAllRememberedHoweverManyTheyAre`. The counts have none in CI, since four million take gigabytes.

**Cost.** None.
