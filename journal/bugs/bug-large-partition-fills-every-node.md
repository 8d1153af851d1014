# One partition that fitted nowhere filled every node

**Found by** a model tester, on real processes.

**How it showed.** On 16 nodes, repair left a part of it on each, and 59% of the plain objects were evicted.

**Cause.** The editor knew neither sizes nor room, so it tried each node in turn. A partial copy has acknowledged writes, and cannot be erased.

**Fix.** While a repair lacks room, each node says how much it has, and a source measures its stuck partitions. One of over 1/32 of a node moves on only to where it fits.

**Tests.** `stuck_repair_fills_every_node_with_partial_copies`.

**Cost.** The first node that is tried still fills. A limit on tries was rejected, since it would also keep the partition from a node that has room.
