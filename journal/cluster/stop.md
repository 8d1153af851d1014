# Stopping a whole cluster, and segments by default

## The problem

Nodes could only be stopped one at a time. To the cluster each of those is a failure, so it made stand-ins and fresh
chains on ever fewer nodes, and the last two to stop ended up with a part in every partition. Several known losses began
there. The advice was to stop etcd first, which an operator who shares an etcd cannot do.

`--segment` was also off by default. A model that followed the upgrade steps at default settings lost all 4,096 partitions.

## Options for the stop

| Option | Verdict |
|---|---|
| The command sends each node a request to exit | No. Requests arrive apart, and an editor that hears last starts failovers. A node that the command cannot reach stays as the whole cluster |
| A flag in the map freezes placement, while members stay up and finish their writes | No. Something has to clear the flag, and a paused member, or a new editor among the leavers, needs rules of its own |
| **One edit marks every member down and `stopped`** | Chosen. With nobody up there is nowhere to place a copy, so freezing needs no rule. Each chain comes to rest whole, as after a power cut of every process, which was already tested. The mark belongs to one process, so a restart clears it |

Only the third was built; the others fell to reasoning. Its cost is that a put in flight at the stop ends as `Unavailable`.

An order lies in etcd until an editor has carried it out. If every node were killed in between, it would stop the next
start. So it names the process that took it, and is void once the map no longer lists that process.

While at least as many members are still stopped as are up, nobody's `--rejoin-wait` ends. Otherwise a slow start would
copy the whole cluster onto its first few nodes.

On four nodes with 600 kept objects, two rounds of stop and start copy 0 bytes (`tests/cli/test_members.py`).

## Options for the default segment's name

| Named after | Verdict |
|---|---|
| Nothing: `/dev/shm/leasehold` | Two nodes on a machine collide |
| The port | Network namespaces that share `/dev/shm` collide |
| etcd's URLs too | Editing that list would silently leave the data behind, and its memory taken |
| **The cluster's name and the advertised address** | Chosen. The address is what already tells a successor from a stranger |

A node on its own keeps the old default. It is mostly started for trials, where memory that outlives the process surprises.
The cost for members is the same surprise, so each logs the `wipe` command at its start. A member on port 0 gets a new
address at each start, so it has no default segment. At first it had, and even a refused start left one behind.

`stop` asks every node whether it has a segment and anything unevictable. It refuses if one would lose such an object, even
where another copy is on a segment: counting by partition would be exact, but the cluster would then rest on one copy.
A first draft compared kept bytes with zero, which misses empty values and leased ones.

## What a second model found

It ran 17 scripts on up to ten real nodes, most with 3,000 kept objects. Nothing was lost or wrong beside running puts, removes and
counted reads; with a paused, cut-off or draining node; with etcd emptied or restored afterwards; under a supervisor; or with one copy.

| Find | Now |
|---|---|
| A paused node with no segment was never asked. It woke, exited, and took 1,024 kept objects along | Refused while silent nodes may hold every copy of something |
| A joining or just-restarted process was not in the map, so it stayed as the whole cluster | It stops when the member that last answered it is marked stopped. "Nobody is up, and someone is stopped" would also end a node whose only peer crashed in a partial start. A first fix missed restarted nodes in 7 runs of 7: they hold their first map back for 660 ms, and so asked nobody |
| The editor went on editing until it exited, and listed a newcomer 80 ms after the stop | A stopped process does not edit |
| With etcd paused the command failed, and the cluster stopped when etcd woke | The error says that this may happen |

Two things stay. A process that has spoken to no member cannot be told from the first of the next start. And nodes that start over 5 s
ahead of the rest make fresh chains to take writes: the first two of five had a part in all 4,096 partitions.

## The exact rules in 0.4.0

A node that has yet to speak to any member when the cluster stops counts as the first of the next start.
