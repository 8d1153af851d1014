"""A job leaks tiny kept objects in one group. At a quarter of its limit, on nodes that are 90%
free, another job has lost objects and its puts are `Full`. In the control the keys name no group.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.LEAN)
leaker = cluster.client(secret=cluster.c.create_job("a/", limit=8 * rig.MiB))
other = cluster.client(secret=cluster.c.create_job("b/", limit=16 * rig.MiB))
stored = {key: rig.padded(key, 1000) for key in (f"b/{n}" for n in range(5000))}
other.put_many(stored)

group = "rewards" if rig.CONTROL else "{rewards}"
rig.fill(leaker, (f"a/{group}/{n}" for n in range(50000)), b"0.5", batch=1000, keep=True)

lost = len(stored) - rig.tally(other, stored)["right"]
refused = rig.fill(other, (f"b/new/{n}" for n in range(2000)), bytes(100))
used = {name: f"{job['used_bytes'] / job['limit']:.0%}" for name, job in cluster.c.jobs().items()}
rig.verdict(
    lost or refused,
    f"the other job lost {lost} keys, and {refused} of its 2000 puts failed; limits used: {used}",
)
