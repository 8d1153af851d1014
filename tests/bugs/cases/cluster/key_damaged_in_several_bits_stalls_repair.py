"""Three bytes of a kept object's key change on its chain's last copy, and the node with the intact
copy is drained. The repair of that partition never ends. A node that exits for the damage is
started again. --control: nothing changes.
"""

import subprocess

from tests.bugs import rig

k = rig.Cluster(3, 16, **rig.LEAN)
head, tail = k.chains()[0]
tag = k.tags()(k.nodes.index(head), k.nodes.index(tail))
KEY = f"{tag}: a key of which there is one"
k.c.put(KEY, b"value", keep=True)
if not rig.CONTROL:
    tail.damage(KEY)
drain = rig.spawn(
    rig.BINARY, "drain", head.address, "--address", k.addresses, stdout=subprocess.DEVNULL
)


def has_drained():
    if tail.exited_for_damage():
        tail.start(wait=False)
    return drain.poll() is not None


rig.until(has_drained, 60)
reads = rig.tally(k.client(), {KEY: b"value"})
rig.verdict(
    drain.poll() != 0 or not reads["right"] or k.view()["lost_partitions"] > 0,
    f"the drain's exit code is {drain.poll()}; {reads}; {k.brief()}",
)
