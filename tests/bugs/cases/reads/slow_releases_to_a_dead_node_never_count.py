"""A consumer leases and reads reads=1 objects, and releases each as it finishes with it. One node
is killed meanwhile. Most of that node's share is never counted, though the consumer lives on, and
the next reader gets it again. --control has the consumer make a call after each release.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.LEAN)
node = cluster.nodes[0]
rollouts = {f"rollout/{i}": rig.padded(f"r{i}", 200) for i in range(200)}
cluster.c.put_many(rollouts, reads=1)

consumer = cluster.client(transport="tcp")
leases = consumer.lease_many([*rollouts])
if [lease.read() for lease in leases] != [*rollouts.values()]:
    rig.setup_failed("the first reads failed")
granted = sum(lease.node == node.address for lease in leases)
node.kill()
for number, lease in enumerate(leases):
    lease.release()
    time.sleep(0.04)
    if rig.CONTROL and number % 20 == 0:
        consumer.contains("other")
consumer.contains_many([f"other/{i}" for i in range(20)])
time.sleep(2)
again = rig.tally(cluster.client(), dict.fromkeys(rollouts))["came back"]
rig.verdict(again, f"{again} consumed objects were delivered again; that node granted {granted}")
