"""A consumer has leased and read reads=1 objects. Both of their copies crash, and it releases them
while fresh copies stand in. The nodes return on their segments, and the objects are delivered
again. --control crashes only the node that gave the leases.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.LEAN)
nodes, c = cluster.nodes, cluster.c
tag = cluster.tags()(0, 1)
rollouts = {f"rollout/{tag}/{i}": rig.padded(f"r{i}", 200) for i in range(200)}
c.put_many(rollouts, reads=1)

consumer = cluster.client(transport="tcp")
leases = consumer.lease_many([*rollouts])
if [lease.read() for lease in leases] != [*rollouts.values()]:
    rig.setup_failed("the first reads failed")
granters = {lease.node for lease in leases}
victims = [node for node in nodes[:2] if node.address in granters or not rig.CONTROL]
for node in victims:
    node.kill()
consumer.release_many(leases)
consumer.put(f"{tag}/after", b"the partition takes puts again")
time.sleep(2)

for node in victims:
    node.start(wait=False)
view = cluster.settle()
time.sleep(1)
again = rig.tally(cluster.client(), dict.fromkeys(rollouts))
rig.verdict(
    again["came back"],
    f"{again['came back']} of {len(rollouts)} consumed reads=1 objects were delivered again, "
    f"after a crash of {len(victims)} nodes; lost_partitions is {view['lost_partitions']}",
)
