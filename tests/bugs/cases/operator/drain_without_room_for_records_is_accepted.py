"""The records of `reads=1000` objects take 80% of three nodes' tables, beside small plain objects.
Two nodes cannot hold them, yet the drain is accepted. It never ends, and fills the other two, so
that the job's puts are `Full`. --control has no plain objects.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
assert not rig.fill(cluster.c, (f"k{i}" for i in range(14000)), bytes(100), 1000, reads=1000)
rig.fill(cluster.c, (f"plain/{i}" for i in range(0 if rig.CONTROL else 20000)), b"x")
order = cluster.cli("drain", cluster.nodes[0].address, "--no-wait")
if order.returncode:
    rig.verdict("room" not in order.stderr, order.stderr)
drained = cluster.until(lambda view: not all(each["partitions"] for each in view["members"]), 15)
refused = rig.fill(cluster.c, (f"new/{i}" for i in range(100)), bytes(100), reads=1000)
rig.verdict(not drained, f"{refused} of 100 new puts are refused; {cluster.brief()}")
