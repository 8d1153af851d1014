# A new node never became ready among nodes that are full of kept objects

**Found by** a model that ran the rolling-restart tests with stalls.

**How it showed.** Three nodes with no segments, 92% full of kept objects, were restarted in turn. If a node stayed away for some seconds, its
successor often logged "repair has no room for 31 partitions" for ever, and those kept one copy. With 10 s away, 1 run of 4 failed, and 9 of 10 with stalls.

**Cause.** The survivors stood in for the absent node, and had no room. Their fills go to the new node once they say so again, which they must
if its arrival began a new term. When that took over 0.5 s, the editor first moved other partitions to the new node, for balance. That took the
room which the repair needed, and the survivors could not take as much back: repair stops at 90% on them.

**Fix.** A member gets no move for balance while it is being filled for a partition that is short of copies, or could take over such a fill from
a full node. And a new node may fill up until every repair has ended, since it may be given its copies in several lots. It had been held to 90% from the
first map in which it had no fill left. That second part was found by reading.

At first the moves then began in the very edit that ended the repair, so the node went on filling up for them, and refused puts. Another model
found that. A node that came for a repair is now held to 90% once no repair is left, whatever moves to it.

**Test.** `Planner.ANewNodeTakesOverRepairsThatHaveNoRoomBeforeAnythingMovesForBalance` and `Headroom.*`.
The runs with stalls, and 6 s away, then passed.

**Cost.** A node that is being filled for a repair gets the rest of its share only afterwards.
