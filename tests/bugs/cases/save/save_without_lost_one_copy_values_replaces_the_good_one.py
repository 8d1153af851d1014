"""A machine with a job's values of one copy reboots between two saves to one folder. Looks for a
save that replaces the only other copy of those values, for another job's save that is refused, and
for a refusal once the job has been rolled back. --control restarts the node on its segment.
"""

import leasehold
from tests.bugs import rig

from ..one_copy import _values

cluster = rig.Cluster(3, 32, **rig.LEAN)
c, node, folder, others = cluster.c, cluster.nodes[2], rig.folder(), rig.folder()
values = _values.put_on(cluster, 2, 50)
c.put("job/step", b"1", keep=True)
c.put("other/step", b"1", keep=True)
c.save("job/", folder)
c.save("other/", others)
node.kill() if rig.CONTROL else node.lose()
node.start()
cluster.settle()


def saves(prefix, folder):
    try:
        return bool(c.save(prefix, folder))
    except leasehold.Unavailable as error:
        rig.say(error)
        return False


seen = {"job": saves("job/", folder), "other": saves("other/", others)}
c.load(folder, replace=True)
seen |= {"values": _values.fates(c, values), "after the load": saves("job/", folder)}
due = {"job": rig.CONTROL, "other": True, "values": {"whole": 50}, "after the load": True}
rig.verdict(seen != due, f"{seen}")
