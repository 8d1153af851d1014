# A get beside a busy event loop failed, and lost its object

**Found by** a model tester of the clients.

**How it showed.** 20 of 20 gets raised `Unavailable`, and their objects were evicted.

**Cause.** Nothing renewed a lease while the caller found a buffer, and that time came off the call's timeout, which now starts again once.

**Fix.** See [bug-unread-objects-evicted.md](bug-unread-objects-evicted.md), which also has the cost.

**Test.** `Claims.AGetKeepsItsLeaseWhileItsCallerFindsABuffer`.
