# A paused node keeps a holder from another new head

**Found by** a model tester of the fixes to holders.

**How it shows.** Healthy clients hold `reads=1` objects. One node restarts and takes its heads back, and another is paused just then. From 1 to 18 of 800 objects reached a second reader, in three runs of three.

**Cause.** `follow_new_heads` was one loop for all nodes. A refresh of the map that waited 400 ms for the paused node, or a round of places that waited 500 ms for it, outlasted the 0.5 s for which the other head waits for holders.

**Fix.** That loop now waits for no node. Each look at the map is a task, and so are the requests to each head. A holder whose map nobody has confirmed for 150 ms asks a second node, even while another call's refresh is stuck.

**Rejected.** To give up on the first node after 100 ms. On a busy cluster, thousands of clients would drop their dials and take sound nodes for slow.

**Cost.** While refreshes are slow or fail, a holder sends up to ten more pings a second, three at a time at most.

**Test.** `reads/paused_node_keeps_a_holder_from_another_new_head`.
