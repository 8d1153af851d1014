# No room is reserved for repair

## The problem

Nothing keeps a job from growing until a lost machine's copies fit nowhere. Repair then [shares what is freed](../bugs/bug-repair-starved-by-writers.md) with writers, by a guess at which objects will go by themselves.
A wrong guess lets it take the room that the job needs: a queue at its limit, or [episodes that wait in a queue](../bugs/bug-repair-took-a-window-for-spare-room.md).

## Options

The two that were built are in the commit "Keep two designs of a reserve for repair, as patches". In both, new `keep` and `reads` objects leave the largest machine's share of the memory, and 1/32 more.
That costs 5% of the room for them on sixty machines, 27% on four and 35% on three.

| Option | Outcome |
|---|---|
| The reserve as a flag of each node, in place of sharing | On four nodes, a window of 11/12 of what they accept went through a loss with no `Full`, in 13 runs of 13. But an upgraded cluster loses capacity unasked, and with the flag off, repair on full nodes never ends |
| The reserve as a field of the map: on in a new cluster, off in an upgraded one | Sharing must stay for the clusters without it, so there are two mechanisms, and the hangs remain there. Nine bug cases keep more than it admits, and had to turn it off. So would a user's job of that size |
| Repair takes room only beyond a margin that it has held free, which proves that the job runs without it | Not built. The margin must be given back when a put's wait ends, and a node cannot tell a stuck job from a trainer between steps. Repair behind such a trainer would never end |
| **Fix only [the restart that took the headroom](../bugs/bug-restart-takes-the-headroom.md)** | Chosen |

A reserve ends the two hangs only by refusing their jobs on a healthy cluster. They need copies that do not fit at all: about 80% kept on four nodes, and over 98% on sixty. They remain known issues.

## The margin, built

A later model built the third option. Repair stayed under 90% of a node, and what was set aside had to make that tenth free first. If no put got room for 1 s, or for twice the longest pause seen so far, the puts got it all back
and sharing rested. That told a stuck job from a trainer between steps. It was run on `cluster/repair_stops_a_job_whose_episodes_wait_in_a_queue`, for up to a minute, on a busy machine.

| Variant | Outcome |
|---|---|
| A margin of a thirtieth | The job all but stopped, in 2 runs of 2 |
| A tenth, given back when puts stand still | It stopped in 3 of 4. By reading, each node took a stall that another caused for the job's own pause |
| Given back when puts wait at that node | It stopped in 5 of 5. A queue's put tries most nodes without waiting |
| Given back when puts are refused there too, with a rest of 30 s that doubles | It ran on in 3 of 4, and crawled with `Full` in the fourth |

A queue's items may be put on any node. So a node that sets room aside pushes the episodes to the others, sees the job run, and gives the room to repair. The others do the same in turn, until all three are 96% full of what cannot go.
One node's trial proves nothing of the cluster. The margin also took `cluster/repair_never_ends_on_full_nodes` from 12 s to between 23 and 42 s, which is time on one copy for the main job. So it was dropped, and the hang remains.

That case could also pass by mistake: its trainer carried a count over from an earlier period. It no longer does.

## A wait for room that was not reproduced

A model tester once had a node that was not ready in 60 s, on four full nodes of 10 MiB with `repair_rate=1MiB`. The log said that repair had no room for one partition, and the epoch rose about 30 times a second.

About 20 runs of that queue load, with guessed settings, did not repeat it. Fewer than half met a full node. In one, a node waited over 24 s for room for two partitions, with the map standing still, and then became ready.
An epoch that rises that fast is no sign of a loop: a paced repair that gets on made 80 edits a second. In about 370 random histories of the planner alone, with full nodes, the edits always came to an end.
Those did not include nodes that keep freeing room. By reading, each 1/32 that one frees lets a refused fill be moved to it again.

## The exact rules in 0.4.0

| Event | Outcome |
|---|---|
| Writers with `wait=` keep the others full of objects with `reads` or a `ttl` of up to a minute, or of queue items | Once such new objects take a tenth of the node, repair gets a byte for each that goes to a put that has waited, and to other puts for as long again as that one waited |
| The others have no room for a lost node's copies | Otherwise repair stops when kept objects take 90% of a node, so puts go on. One that is new may fill up, as may one that takes its own partitions back. Nodes log it, `partitions_no_room` counts what is left, and a new node is not ready |
| A node refuses a copy | It gets no more until it has freed 1/32 of its memory for repair, or has been down, or for 30 s, which doubles each time. A partition of over 1/32 of a node is then tried only where there is room for all of it |
