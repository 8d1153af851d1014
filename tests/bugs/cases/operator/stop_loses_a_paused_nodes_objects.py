"""`leasehold stop` cannot ask a paused node whether it has a segment, and goes ahead. That node has
none, and exits when it wakes, with the only copies of kept objects.

--control does not pause it.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 16, copies=1, each=lambda i: {} if i else {"segment": None}, **rig.LEAN)
kept = rig.keep_all(cluster.c, [f"key/{i}" for i in range(300)], 100)
if not rig.CONTROL:
    cluster.nodes[0].pause()
stop = cluster.cli("stop")
cluster.nodes[0].resume()
if "--force" not in stop.stderr:
    rig.verdict(True, f"stop exited with {stop.returncode}")
cluster.settle()
counts = rig.tally(cluster.c, kept)
rig.verdict(counts["right"] != len(kept), dict(counts))
