"""A client makes all k reads of a reads=k object, overlapping, and its node pauses. With k=100 it
gets the value again. --control: k=60.
"""

from tests.bugs import rig

K = 60 if rig.CONTROL else 100
cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
cl = cluster.client(transport="tcp")
cl.put("k", b"x" * 100, reads=K)
leases = [cl.lease("k") for _ in range(K)]
for lease in leases:
    lease.read()
if len({each.node for each in leases}) != 1:
    rig.missed_moment("a slow lookup turned to the other copy")
node = next(n for n in cluster.nodes if n.address == leases[0].node)
node.pause()
cl.release_many(leases)
again = cl.get("k")
rig.verdict(
    again is not None,
    f"get after the client's own {K} reads of reads={K}: {'the value' if again else None}",
)
