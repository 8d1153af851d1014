"""A consumer leases and reads reads=1 objects. One node has a clean restart while it works on them.
It releases them and closes, and that node's share is delivered again. --control has it make one
more call before it closes, which fetches the map.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.LEAN)
node = cluster.nodes[0]
rollouts = {f"rollout/{i}": rig.padded(f"r{i}", 200) for i in range(200)}
cluster.c.put_many(rollouts, reads=1)

with cluster.client(transport="tcp") as consumer:
    leases = consumer.lease_many([*rollouts])
    if [lease.read() for lease in leases] != [*rollouts.values()]:
        rig.setup_failed("the first reads failed")
    granted = sum(lease.node == node.address for lease in leases)
    node.stop()
    node.start()
    if min(lease.remaining for lease in leases) < 1:
        rig.missed_moment("the leases ran out")
    consumer.release_many(leases)
    if rig.CONTROL:
        consumer.contains_many([f"other/{i}" for i in range(20)])
        time.sleep(0.5)
    del leases
cluster.settle()
again = rig.tally(cluster.client(), dict.fromkeys(rollouts))["came back"]
rig.verdict(again, f"{again} consumed objects were delivered again; that node granted {granted}")
