"""One host puts plain values with `put_under`, half as many as the cluster holds. They all go to
its own pair, which evicts them unread while two other pairs are empty. In the control the writer's
host has no node.
"""

from tests.bugs import rig

cluster = rig.Cluster(6, 32, **rig.LEAN)
writer = cluster.client() if rig.CONTROL else cluster.client_on(0)
keys = [writer.put_under("rollouts/", bytes(64 << 10)) for _ in range(768)]
lost = cluster.c.contains_many(keys).count(False)
rig.verdict(lost, f"{lost} of {len(keys)} values were evicted from a cluster that is half empty")
