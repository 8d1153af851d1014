# A crashed reader's object stays if its node restarts

**Found by** a model tester.

**How it showed.** 100 of 100 objects were still kept long after their leases had ended. 0.2.0 made them evictable, so this is worse than it
was.

**Cause.** It is the price of no longer evicting unread objects: after a restart the node cannot tell a dead reader from one that is about
to retry.

**Open.** No design yet.

**Test.** `reads/crashed_readers_lease_is_forgotten_in_a_restart` in `tests/bugs`, which is expected to fail.
