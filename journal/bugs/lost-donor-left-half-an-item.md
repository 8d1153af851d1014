# A node that was lost in a move left half an item

**Found by** a tester, which was a model.

**How it showed.** A node was lost during its drain. A reader got an item of one copy with 4 of its 16 parts, and another's `done` succeeded twice.

**Cause.** The joiner became the stand-in, and kept what the fill had brought when the partition was given up.

**Fix.** The joiner of a single partition never carries its chain on. An empty node stands in.

**Cost.** The values that had already reached the joiner are lost with the rest of that partition.

**Test.** `one_copy/node_lost_in_a_drain_leaves_half_an_item`.
