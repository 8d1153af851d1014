# A load has a lock while it lives, and a key until it is whole

A load must shut out other loads, and a load that died must keep saves from taking its half for the whole.

| Option | Outcome |
|---|---|
| One key, as before | It cannot tell a dead loader from a live one, misses overlapping prefixes, and finds no room in a full job, which is where rollbacks happen |
| A second key with a `ttl` | The last two faults remain |
| Only a note in the nodes' memory, which outlasts its loader | A restart forgets it, and a node that misses its end would refuse saves for ever |
| A lock in memory that runs out, and a key | Chosen. Neither can refuse a save for long by mistake |

`remove_prefix` takes the same lock on one node, since a save asks them all.

## Room

The nodes measure, and the client adds up. They do not reserve: a reservation for a whole load would have to follow moves and failovers, and was not built. So another writer can still take the room.

A save of a full replay buffer has more keys than fit with all their copies. Letting the load evict would have dropped the same oldest keys on every copy, and reported success.
Leaving such keys out of the save would have lost keys that could be read. So the load has the surplus copies evicted, and every key keeps its head's.

## A wrong turn

The first build gave the lock to both of two loads, once the first had renewed it. A dangling request was guessed, wrongly.
The renewal was `(is_new ? a : b) = {std::string(prefix), ...}`, and naming the left side first cured it. g++ 12 seems to miscompile that form, but it was not reduced to a small case.

## A loss between two saves

What a loss has left is not empty once the job has put more. So a save records the nodes' era, a whole load leaves its era in the nodes' memory, and a save of a later era replaces nothing until there has been such a load.
A new client on a new node is let through, since nothing tells it from a new run that reuses an old folder. A note in the folder was not chosen: a job that alternates between two folders would be refused the second.
