"""A rollback has removed its prefix, and its node is then away for longer than the client's
timeout. Looks for a load that gives up, with neither the old contents nor the new. --control leaves
the node alone.
"""

import threading

import leasehold
from tests.bugs import rig

node, folder = rig.Node(64, **rig.LEAN), rig.folder()
c = node.client(timeout=2)
values = rig.keep_all(c, [f"job/{n}" for n in range(2000)], rig.KiB)
c.save("job/", folder)
restart = threading.Timer(15, node.start)


def fail_once_removed(*_):
    if not rig.CONTROL and restart.ident is None and not c.contains("job/0"):
        node.kill()
        restart.start()


try:
    outcome = c.load(folder, replace=True, progress=fail_once_removed)
except leasehold.Error as error:
    outcome = repr(error)
if not rig.CONTROL:
    restart.join()
after = rig.tally(c, values)
rig.verdict(after["right"] < len(values), f"{dict(after)} after {outcome}")
