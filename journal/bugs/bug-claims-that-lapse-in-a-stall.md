# A crashed reader's objects stayed for ever if their node stalled at the expiry

**Found by** [a whole run of the tests](../testing/two-failures-in-the-last-run.md), and traced by a model.

**How it showed.** A fifth of 400,000 `reads=1` objects were still kept 40 s after their reader was killed.

**Cause.** A release that waits in the sockets of a stalled node is read after its lease has expired, when the node no longer knows the token's claim. So the node dropped every claim that lapsed within a second of a stall.

**Fix.** After a stall the node reads the waiting releases first, and then counts the rest. No claim lapses until 0.3 s have passed since the stall and since the last late release.
Meanwhile a release, a renewal or a withdrawal of an expired lease closes one of its object's claims. A repeated release can only leave the count too low.

**Test.** `ReadCounts.AClaimThatLapsesInAStallCountsUnlessItsReleaseWasWaiting`.

**Cost.** Such objects become evictable 0.3 s after the stall. A stall of over 4 s still voids the open claims, since clients may have given their connections up. One that costs the node its membership [voids those that lapse near it](bug-what-the-fixes-of-counts-broke.md).
