"""Three consumers have read 3,000 reads=3 objects, and release them after the cluster has been
stopped and started. The three reads count as one, and the objects stay for ever. --control leaves
the cluster running.
"""

from tests.bugs import rig

cluster = rig.Cluster(2, 32, **rig.LEAN)
keys = [f"rollout/{i}" for i in range(3000)]
cluster.c.put_many(dict.fromkeys(keys, b"rollout"), reads=3)
cluster.c.put("one more", b"rollout", reads=4)
consumers = [cluster.client() for _ in range(3)]
held = [each.lease_many([*keys, "one more"]) for each in consumers]
assert all(lease.read() for leases in held for lease in leases)
if not rig.CONTROL:
    cluster.cli("stop").check_returncode()
    for node in cluster.nodes:
        node.process.wait(60)
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.settle()
for consumer, leases in zip(consumers, held, strict=True):
    assert all(consumer.contains_many(keys))
    consumer.release_many(leases)
    consumer.close()
left = {each.key: each.reads_left for each in cluster.client().scan()}
one = left.pop("one more", 0)
rig.verdict(left or one != 1, f"{len(left)} consumed objects stay; {one} of 1 unused read is left")
