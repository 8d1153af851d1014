# A drain was accepted with no slots, or no room on its machine, and never ended

**Found by** a model tester of the cluster's fixes. On two machines of two nodes, 55% full, all of a node's copies had to go to its one neighbour. On four nodes with kept objects
in 70% of their slots, repair stopped at 90% of them.

**Cause.** The check added up bytes over all the nodes that would be left.

**Fix.** It asks the planner for each member's share, and takes the member that would fill first. A node whose kept objects take more of its table than of its memory reports that share of its memory.

**Wrong guess.** That this was all. The first case was still accepted, since a node answered with a figure up to 100 ms old, and the objects had only just been put. It now counts its bytes when it is asked.

**Tests.** The cases `drain_without_room_on_its_machine_never_ends` and `drain_without_slots_never_ends`.

**Cost.** None. The count of slots is exact only where each node's `--max-objects` is in the same proportion to its memory.
