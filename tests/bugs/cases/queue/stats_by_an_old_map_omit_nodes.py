"""stats() adds up only the nodes in the client's old map, so after a join it can call a full queue
empty.

Three nodes, no fault. A monitor has a client. A fourth node joins, and a sampler beside it puts
100 items. Every put has returned, and the cluster is at rest, when the monitor calls stats().
--control: the monitor connects after the join.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, threads=2)
monitor = cluster.client().queue("job/rollouts")
monitor.stats()
cluster.add()
cluster.settle(quiet=2)
if rig.CONTROL:
    monitor = cluster.client().queue("job/rollouts")
cluster.client_on(3).queue("job/rollouts").put_many([b"rollout"] * 100)
time.sleep(3)
figures = monitor.stats()
seen = figures["ready"] + figures["taken"]
rig.verdict(seen != 100, f"stats() counted {seen} of 100 items ({figures['bytes']} bytes)")
