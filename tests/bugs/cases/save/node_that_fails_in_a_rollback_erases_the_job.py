"""A job keeps 75% of three nodes, and is rolled back. One node is killed once the old contents are
gone, and two have no room for the save. Looks for missing keys. --control kills no node.
"""

# marks: open, racing

import leasehold
from tests.bugs import rig

cluster, folder = rig.Cluster(3, 32, **rig.LEAN), rig.folder()
c, victim = cluster.c, cluster.nodes[2]
values = rig.keep_all(c, [f"job/{n}" for n in range(36 * 64)], 16 * rig.KiB)
c.save("job/", folder)


def fail_once_removed(*_):
    if not rig.CONTROL and victim.running and not c.contains("job/0"):
        victim.kill()


try:
    outcome = c.load(folder, replace=True, progress=fail_once_removed)
except leasehold.Error as error:
    outcome = repr(error)
if victim.running and not rig.CONTROL:
    rig.missed_moment("the load did not report between its removal and its puts")
after = rig.tally(c, values)
rig.allow_only(after, "right", "missing", "Unavailable")
rig.verdict(after["missing"], f"{dict(after)} after {outcome}")
