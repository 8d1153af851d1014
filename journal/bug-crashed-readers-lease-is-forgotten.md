# A crashed reader's object stays if its node restarts

**Found by** a model tester.

**How it showed.** 100 of 100 objects were still kept long after their leases had ended. 0.2.0 made them evictable, so this is worse than it
was.

**Cause.** It is the price of no longer evicting unread objects: after a restart the node cannot tell a dead reader from one that is about
to retry.

**Open.** No safe fix exists on the granting node. Take a reader that crashes with its lease, and one that calls `release_unread` while the node is down and
then exits. The node's next process has heard the same from both. Counting the lease lets the second's unread object be evicted, and the design keeps what is in doubt.

| Design, none built | Why not |
|---|---|
| Store claims, and count them after a restart unless they are given back | Loses the second reader's object |
| Store only the claims of readers that have had the whole value | The same, since `release_unread` may follow a whole read |
| At a clean stop, count the claims of clients with no connection | Living clients close idle connections, and lose others |
| Tell each claim and its end to every copy, by name | A record for each holder on each copy. One lost give-back still loses an object, which for a rolling restart means any copy that was down for it |

**Test.** `reads/crashed_readers_lease_is_forgotten_in_a_restart` in `tests/bugs`, which is expected to fail.
