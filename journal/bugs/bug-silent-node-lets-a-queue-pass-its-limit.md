# A silent node lets a queue pass its limit (open)

**Found by** a model, in a run with cancelled takes that stalled a node.

**How it shows.** A queue with a `limit` under 32 MiB is on one node. That node pauses, and writers fill one more share on the next, so the backlog doubles. Nothing is lost. With a limit that is split, writers go to the other holders first, so the excess needs all of them to be silent.

**Cause.** Only the head knows a queue's backlog. A writer that hears nothing cannot tell a full share from an empty one.

**Options, none built.**

| Option | Why not |
|---|---|
| Wait for the holder, or for its failover | A put then takes a failover's time, where the manual promises 200 ms |
| Admit one item at a time on other nodes | A nearly empty queue is then `Full` for as long as the node is silent |
| Remember the holder's last refusal | It does nothing for a writer that has not asked lately |
| Ask the other copies | They would have to keep each queue's bytes by head, and the writer would ask every one. This is the one that could be right |

**Test.** `queue/silent_node_lets_a_queue_pass_its_limit`, expected to fail.
