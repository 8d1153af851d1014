"""The cluster is stopped and started while a load reads its file. A load is to go on through
restarts. In the control, the nodes are all back before it has read the file.
"""

import leasehold
from tests.bugs import rig

cluster, folder = rig.Cluster(4, 64, lease_ttl="2s", **rig.LEAN), rig.folder()
stored = rig.keep_all(cluster.c, [f"job/{number}" for number in range(1000)], 50_000)
cluster.c.save("job/", folder)
cluster.c.remove_prefix("job/")
restarts = []


def restart_once(fraction, _bytes):
    if restarts:
        return
    restarts.append(fraction)
    cluster.stop()
    for node in cluster.nodes:
        node.start(wait=False)
    if rig.CONTROL:
        cluster.settle()


try:
    cluster.c.load(folder, progress=restart_once)
except leasehold.Error as error:
    rig.verdict(True, f"after a restart at {restarts[0]:.0%}: {error!r}")
if restarts[0] > 0.5:
    rig.missed_moment("the check was over")
rig.verdict(rig.tally(cluster.c, stored) != {"right": len(stored)}, "the load went on")
