"""With three copies, two crash, a consumer releases reads=1 objects that it has read, and the third
crashes before the failover. The first two return on their segments, and serve the objects again.
--control: only the first returns.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, copies=3, **rig.LEAN)
nodes = cluster.nodes
rollouts = {f"rollout/{i}": rig.padded(f"r{i}", 200) for i in range(200)}
cluster.c.put_many(rollouts, reads=1)

consumer = cluster.client_on(2, transport="tcp")
leases = consumer.lease_many([*rollouts])
if [lease.read() for lease in leases] != [*rollouts.values()]:
    rig.setup_failed("the first reads failed")
nodes[0].kill()
nodes[1].kill()
consumer.release_many(leases)
nodes[2].kill()
time.sleep(2)
for node in nodes[: 1 if rig.CONTROL else 2]:
    node.start(wait=False)
time.sleep(10)
got = rig.tally(cluster.client(timeout=2), dict.fromkeys(rollouts))
rig.verdict(got["came back"], f"of 200 consumed objects: {dict(got)}")
