"""A node crashes, a consumer gets reads=1 objects from their other copy and closes, and that copy
crashes before the failover. Both return on their segments. The first is made the chain, and the
consumed objects are delivered again. --control waits for the failover before the second crash.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.LEAN)
nodes = cluster.nodes
tag = cluster.tags()(0, 1)
rollouts = {f"rollout/{tag}/{i}": rig.padded(f"r{i}", 200) for i in range(200)}
cluster.c.put_many(rollouts, reads=1)

with cluster.client(transport="tcp") as consumer:
    consumer.contains_many([*rollouts])
    nodes[1].kill()
    if consumer.get_many([*rollouts]) != [*rollouts.values()]:
        rig.setup_failed("the first reads failed")
time.sleep(2 if rig.CONTROL else 0.1)
nodes[0].kill()
time.sleep(2)
nodes[1].start(wait=False)
time.sleep(1)
again = rig.tally(cluster.client(timeout=1), dict.fromkeys([*rollouts][:100]))["came back"]
nodes[0].start(wait=False)
cluster.settle()
again += rig.tally(cluster.client(), dict.fromkeys(rollouts))["came back"]
rig.verdict(
    again,
    f"{again} of 200 consumed objects were delivered again",
)
