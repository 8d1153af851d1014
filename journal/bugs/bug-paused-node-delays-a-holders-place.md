# A paused node keeps a holder from another new head (open)

**Found by** a model tester of the fixes to holders.

**How it shows.** Healthy clients hold `reads=1` objects. One node restarts and takes its heads back, and another is paused just then. From 1 to 18 of 800 objects reached a second reader, in three runs of three.

**Cause, by reading.** `follow_new_heads` is one loop for all nodes. A refresh of the map that waits 400 ms for the paused node, or a round of places that waits 500 ms for it, outlasts the 0.5 s for which the other head waits for holders.

**Not yet tried.** A task for each head, as the queues' renewer has, and a refresh that asks a second node after a short silence.

**Test.** `reads/paused_node_keeps_a_holder_from_another_new_head`, expected to fail.
