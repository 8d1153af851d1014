# Choosing whom to take out for a cut

| Option | Outcome |
|---|---|
| Limit how many nodes may be out | Rejected. A rack of twenty must be able to go |
| Every node pings every other, always | Rejected. It costs 3,540 connections on 60 idle nodes |
| Ping all peers at once when a write sticks | Rejected. Four threads make those calls, so silent peers would make the rest look silent |
| One ping at a time, in a random order, only during trouble | Chosen. In a large cluster the first choices rest on a sample, so they must be able to change |

The smallest cover of a graph is hard to find. Taking the node with most links first is exact for a star, and for a cut between two groups once all its links are known.

A last complete copy that is cut from most peers allows reads of its older keys, or puts, but not both. It stays, so reads go on. But if its partner was taken out in its place, it is
the only fault, and it goes.

A first attempt let the partner return only after the cut node had gone. On three nodes, one was then up when the chains stopped, too few for fresh copies, and a third of the puts still failed.
So a node that is needed returns in the same edit, and relieves no stand-in of a chain that is about to stop.
