# A replicated marker says that a removal or a load is unfinished

**Problem.** A save must not replace a good one by what a killed `remove_prefix` has left. Each node kept its own record of the removal, passed it on to newcomers, and a save believed most of the nodes.
A node that missed the end has the same record as one that saw the remover killed. So every threshold was wrong in one direction, and three cases stayed open:
`save/killed_removals_fragment_is_saved_while_a_node_is_down` lost data, and `save/finished_removal_refuses_saves_after_a_reboot` and `save/removal_that_reached_two_nodes_refuses_later_saves` refused sound saves.
A model's review of the design pointed out that replication already answers this question for every key.

## Options

These were weighed by reading. Only the last was built.

| Option | Why not |
|---|---|
| Count absent members as agreeing | Five lines, but it trades the loss for more refusals |
| Any record refuses, unless a node saw that id end | Nodes must remember ends for as long as a stale node may return. That is a tombstone, written a second time |
| One marker at a fixed key | A removal must clear the partitions that answer before it waits for one that does not. It would have waited for the marker's first |
| A marker under the prefix | A removal's walk finds it for free. But the job pays for it, so it blocks the last object of a load that fills the job. It also shows in listings and saves, and a long prefix has no room for it |
| Replace `~loading` too | It would remove some of the load's budget. But the manual tells users to look for that key, and to remove it to accept a fragment |
| **A marker outside every job, in any partition that answers** | Chosen |

## How it works

- The key begins with byte 0xff, so no job is charged. Each shard keeps a small set of its markers, and a cut reports those that bear on the prefix.
- Eight slots of a shard's 32 for overwrites also serve markers, so a full table takes one. A marker is empty, so full memory does too.
- A range tombstone covers the markers of its prefix. Without that, a marker whose copies were all down while the removal was repeated would come back with them. The work therefore stores its own marker anew before it writes a tombstone that would cover it.
- A removal that finishes removes the markers of other removals inside its prefix, also of live ones. Those began before it ended, so all that they can still take was put meanwhile, and nothing is promised of that. A first design fenced them, which would have failed one of two concurrent removals.
- That reasoning missed a later load, as the simulator showed. A removal that had been stuck lost its marker, then met the load on nodes that had never had its lock, removed some keys there, and failed. So a removal stores a new marker whenever a node first takes its lock and recalls a load.
- A load of `runs/a/` cannot remove the marker of a killed removal of `runs/`, and its secret may not even reach it. So it stores a marker that excuses its own part from that one removal. Those may fill only half of the room for markers, or a killed `remove_all` would let every later removal leak a slot.
- Records that earlier releases left in segments are reported as markers, until the node sees that prefix made whole. One node's record is now enough, so a stale one refuses saves until the removal is repeated.

The first runs of the simulator passed for a wrong reason. Its streams held back any put of under 8 bytes, so every removal that found keys failed at its marker, which that load allows. The new load `--saves` requires a removal to finish, and showed it.

**Cost.** A removal that finds keys makes three more round trips: the marker's put, the search for others, and the marker's remove. One that finds none makes one more. They were not timed.

**Tests.** The three cases above, `save/killed_removals_fragment_is_saved_on_a_full_node`, `marker_test.cc` and `prefix_locks_test.cc`.

## Markers that left no room for the next

A model that wrote none of this had 400 removals fail on a full table. Their markers took the 256 reserved slots, and only a finished removal frees any, so none could ever begin again.

| Option | Verdict |
|---|---|
| Drop markers that another covers | No help where 256 different prefixes have failed |
| One more reserved slot for a marker that covers others | It can fail too, and then the reserve is gone |
| **Use a failed removal's marker if it covers the prefix, or else first finish a failed removal inside the prefix** | Taken. It needs no new slot, and costs nothing until there is no room |

A removal of a part then wrote an excuse for each of the 256, into the few slots that it had just freed, and ran out of time. It now writes none if there are over 16.

A removal whose prefix has nothing to do with any of the failed ones still waits until one of those is repeated.

## The rules in full

These are the details as of 0.4.0. [The manual](../../docs/guides/save.md#unfinished-removals) has what a user needs of them.

Before `remove_prefix` removes anything, it stores a marker, and it removes that when it has finished. A marker is an empty, kept key that no listing shows, and that counts in `objects`.
It is copied and repaired like any kept key. It counts against no job's limit, and each node reserves 256 slots for markers, so a full node can still be cleared.

A removal or a load that finishes also removes the markers inside its prefix. If an unfinished removal lies around that prefix, it leaves a marker which says that this part is whole.
A node holds at most 1,024 markers for each job, and as many for the keys of no job. Once it holds half of that, or over 16 wider removals have failed, a part that is made whole stays refused until the wider removal is repeated.
A removal that finds no room for its marker uses that of a failed one which covers its prefix, or first finishes a failed one inside it.
