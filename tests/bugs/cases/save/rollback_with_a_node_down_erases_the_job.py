"""A job keeps 75% of three nodes, and is saved. One node is killed, and all keys still read. The
job is then rolled back, for which two nodes have no room. Looks for a load that removes the job and
only then fails. --control kills no node.
"""

import time

import leasehold
from tests.bugs import rig

cluster, folder = rig.Cluster(3, 64, **rig.FEW_THREADS), rig.folder()
c = cluster.c
values = rig.keep_all(c, [f"job/{n}" for n in range(72 * 64)], 16 * rig.KiB)
c.save("job/", folder)
if not rig.CONTROL:
    cluster.nodes[2].kill()
time.sleep(5)
if (before := rig.tally(c, values))["right"] < len(values):
    rig.setup_failed(f"before the load: {before}")
try:
    outcome = c.load(folder, replace=True)
except leasehold.Error as error:
    outcome = repr(error)
after = rig.tally(c, values)
rig.verdict(after["right"] < len(values), f"{dict(after)} after {outcome}")
