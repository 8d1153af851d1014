# A node stayed marked as full, whatever it freed

**Found by** a model tester, on real processes.

**How it showed.** A pause of 3 s left such a node with none of its 2,750 objects. A drain sent a whole share to the only unmarked node.

**Cause.** Only a timer of up to 32 minutes, or a restart, cleared the mark.

**Fix.** A marked node says when it has freed 1/32 of its memory, not counting copies that it has dropped. A node that returns is unmarked.

**Tests.** `pause_empties_a_node_that_once_refused_a_move` and `drain_goes_to_the_one_node_that_never_refused`.

**Cost.** A node that hovers at the ceiling is tried more often.
