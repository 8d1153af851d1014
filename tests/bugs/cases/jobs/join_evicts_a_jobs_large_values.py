"""A job holds half of its limit, in values of a tenth of a node's final share, on nodes with room
to spare and one copy. A node joins, and evicts values as they arrive. In the control the same keys
belong to no job.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(1, 768, copies=1, **rig.LEAN)
c = cluster.c
stored = {}
for job in range(20):
    if not rig.CONTROL:
        c.create_job(f"job{job}/", limit=20 * rig.MiB)
    for key in (f"job{job}/{n}" for n in range(10)):
        stored[key] = rig.padded(key, rig.MiB)
        c.put(key, stored[key])

cluster.add()
cluster.settle(quiet=3)
read = rig.tally(c, stored)
evictions = [node.stats()["evictions"] for node in cluster.nodes]
rig.verdict(read["right"] != len(stored), f"the keys read {dict(read)}; evictions: {evictions}")
