# One node that could not be fetched from blocked every take

**Found by** a model tester of this round's changes to the queues.

**How it showed.** A taker got none of 100 items on healthy nodes.

**Cause.** Since failed reads had stopped counting as deliveries, that node's items stayed the oldest and were given again and again.

**Fix.** After a failed read, a take asks every node, and that one last.

**Test.** `tests/bugs/cases/queue/one_unfetchable_node_blocks_takes_from_all.py`.
