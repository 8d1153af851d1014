"""A reader holds live leases on reads=1 objects while a node joins. The new heads know nothing of
them and give the objects to a second reader. The first still reads them, and its release says True.
No fault. --control: no node joins.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.FEW_THREADS)
keys = [f"rollout/{i}" for i in range(200)]
cluster.c.put_many(dict.fromkeys(keys, b"value"), reads=1)
leases = cluster.client().lease_many(keys)
if not rig.CONTROL:
    cluster.add()
    cluster.settle()
second = cluster.client(timeout=3).get_many(keys, return_exceptions=True)
assert all(lease.read() == b"value" for lease in leases)
got, confirmed = second.count(b"value"), sum(lease.release() for lease in leases)
rig.verdict(
    got != len(keys) or confirmed,
    f"a second reader got {got} of {len(keys)}, and {confirmed} releases then gave True",
)
