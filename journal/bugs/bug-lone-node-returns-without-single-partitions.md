# A lone node returned without its single partitions

**Found by** 4 seeds in 1,500 of `simulate --reserving --one-copy`, which neither CI nor `make sim` ran.

**How it showed.** A node with no etcd had been used with `copies=1`, and came back empty. Its old clients' saves, reservations, `stats` of a queue and puts under `max_items` were then `Unavailable`, until some call named a single partition.

**Cause.** A lone node's map has epoch 1, or 2 with single partitions, and a client never takes a lower epoch. Those calls waited for the heads of 4,096 partitions that the node no longer had.

**Fix.** A client that hears the lower epoch asks for the map, and a lone node that is asked about epoch 2 adds the partitions. To take the older map would have made every caller allow for partitions that vanish during its call.

**Test.** `one_copy/lone_node_that_returns_empty_stops_its_queues` tries nine kinds of call.
