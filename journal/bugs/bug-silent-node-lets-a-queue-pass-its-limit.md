# A silent node let a queue pass its limit

**Found by** a model, in a run with cancelled takes that stalled a node.

**How it shows.** A queue with a `limit` under 32 MiB is on one node. That node pauses, and writers fill one more share on the next, so the backlog doubles. Nothing is lost. With a limit that is split, writers go to the other holders first, so the excess needs all of them to be silent.

**Cause.** Only the head knows a queue's backlog. A writer that hears nothing cannot tell a full share from an empty one.

**Fix.** Every copy keeps each queue's bytes by partition. A writer that must pass over all of a limit's holders first asks another copy of their partitions. The next node's share is only what they have left.

| Rejected | Why |
|---|---|
| Wait for the holder, or for its failover | A put then takes a failover's time, where the manual promises 200 ms |
| Admit one item at a time on other nodes | A nearly empty queue is then `Full` for as long as the node is silent |
| Remember the holder's last refusal | It does nothing for a writer that has not asked lately |

**Test.** `queue/silent_node_lets_a_queue_pass_its_limit`: 200% of the limit before, and 102% after.

**Cost.** One more round trip for each such put. A full queue stays full while its holder is silent.

**What stays.** A partition with no copy that answers counts as empty. After a failover, items that were left on other nodes are not counted, as the manual says.
