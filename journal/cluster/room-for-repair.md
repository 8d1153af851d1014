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
