"""A job keeps 75% of three nodes, and is rolled back. One node is killed once the old contents are
gone, and is back 30 s later. Looks for a load that has given up. --control kills no node.
"""

import threading

import leasehold
from tests.bugs import rig

cluster, folder = rig.Cluster(3, 32, **rig.LEAN), rig.folder()
c, victim = cluster.client(timeout=5), cluster.nodes[2]
values = rig.keep_all(c, [f"job/{n}" for n in range(36 * 64)], 16 * rig.KiB)
c.save("job/", folder)
restart = threading.Timer(30, victim.start)


def fail_once_removed(*_):
    if not rig.CONTROL and restart.ident is None and not c.contains("job/0"):
        victim.kill()
        restart.start()


try:
    outcome = c.load(folder, replace=True, progress=fail_once_removed)
except leasehold.Error as error:
    outcome = repr(error)
if not rig.CONTROL:
    if restart.ident is None:
        rig.missed_moment("the load did not report between its removal and its puts")
    restart.join()
cluster.settle()
after = rig.tally(c, values)
rig.verdict(after["right"] < len(values), f"{dict(after)} after {outcome}")
