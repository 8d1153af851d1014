# A waiting put missed room on other nodes

**Found by** a model tester of a cluster of 60 nodes.

**How it showed.** 12 to 14 of 20 puts ended in `Full`, with most of the limit free for 4.5 of their 5 s.

**Cause.** After its first pass it waited 500 ms at each of 60 nodes in turn.

**Fix.** It makes a whole pass after each wait, and one more before it gives up.

**Test.** `tests/bugs/cases/queue/waiting_queue_put_misses_room_on_other_nodes.py`.
