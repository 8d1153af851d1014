# A crashed reader's object stays if its node restarts

**Found by** a model tester.

**How it showed.** 100 of 100 objects were still kept long after their leases had ended. 0.2.0 made them evictable, so this is worse than it
was.

**Cause.** It is the price of no longer evicting unread objects: after a restart the node cannot tell a dead reader from one that is about
to retry.

**Open.** No safe fix exists on the granting node. Take a reader that crashes with its lease, and one that calls `release_unread` while the node is down and
then exits. The node's next process has heard the same from both. Counting the lease lets the second's unread object be evicted, and the design keeps what is in doubt.

**The attempt.** The safest design was built: a client says when a caller has had the whole value, the node stores that, and its next process counts the lease at its expiry.
The case then passed, with 0 of 100 objects kept. But a reader that gave 100 objects back while their node was down lost all 100, once the node was full. That is worse
than memory that stays, so it was undone. `reads/read_given_back_during_a_restart_is_kept` guards against it.

| Design, not built | Why not |
|---|---|
| Store claims, and count them after a restart unless they are given back | Loses the second reader's object |
| A node that stops first waits for its claims to lapse | Sound, but a stop could take a TTL. Supervisors kill a node sooner, and the next start of the cluster then waits for it |
| At a clean stop, count the claims of clients with no connection | Living clients close idle connections, and lose others |
| Tell each claim and its end to every copy, by name | A record for each holder on each copy. One lost give-back still loses an object, which for a rolling restart means any copy that was down for it |

**Test.** `reads/crashed_readers_lease_is_forgotten_in_a_restart` in `tests/bugs`, which is expected to fail.
