# Removals blocked each other, lost their locks, and left late markers

**Found by** model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| 400 ranks each removed their own prefix on 20 nodes, and half of the calls were `Unavailable` | A node has 128 locks for a job. Each removal kept those that it had got while it waited for the rest | Removals meet at the first node, as loads do, and others' turns count as progress | `save/crowd_of_removals_deadlocks_on_their_locks` |
| After many loads, a removal failed if another of its prefix finished meanwhile | The node forgot its lock, and the client repeated its removes without renewing that | Its removes renew the lock before an attempt, as a load's do | `save/node_forgets_a_running_removals_lock` |
| A dead remover's marker arrived after another removal had finished, and saves were refused | Nothing fenced that put, since a live remover must be able to go on | The node asks for a renewal first, which a dead one never sends | `save/dead_removers_late_marker_refuses_saves` |

**Cost.** A removal that finds keys makes one more round trip, or waits out one silence if the first node has just failed.

**Still open.** The crowd's fix is shown only by its small case. With all 20 nodes and 400 clients on two busy cores, 332 calls still failed, nearly all with "no answer". With a `timeout` of 60 s all succeeded, but in 92 s, against 9 s for 100 at a time. It was not run on idle cores.
The likely cause is that a removal passes over a first node that is silent for 1 s, which under such load lets the whole crowd through.
