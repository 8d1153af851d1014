"""Three bytes of a kept object's key change on its chain's last copy, and the node with the intact
copy is drained. The repair of that partition never ends. --control: nothing changes.
"""

# marks: open

import mmap
import os
import subprocess

from tests.bugs import rig


def damage(node):
    with open(node.segment, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
        at, end = -1, 0
        while at < 0:  # Only the parts that have pages.
            start = os.lseek(file.fileno(), end, os.SEEK_DATA)
            end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
            at = memory.find(KEY.encode(), start, end)
        if not rig.CONTROL:
            memory[at + 12 : at + 15] = b"???"


k = rig.Cluster(3, 16, **rig.LEAN)
head, tail = k.chains()[0]
tag = k.tags()(k.nodes.index(head), k.nodes.index(tail))
KEY = f"{tag}: a key of which there is one"
k.c.put(KEY, b"value", keep=True)
damage(tail)
drain = rig.spawn(
    rig.BINARY, "drain", head.address, "--address", k.addresses, stdout=subprocess.DEVNULL
)


def is_stuck():
    return "beyond mending" in tail.logged() and k.view()["partitions_repairing"] == 1


rig.until(lambda: drain.poll() is not None or is_stuck(), 60)
rig.until(lambda: drain.poll() is not None, 5)
end = "stuck" if drain.poll() is None and rig.until(is_stuck, 10) else f"exit {drain.poll()}"
reads = rig.tally(k.client(), {KEY: b"value"})
rig.allow_only(reads | {end: 1}, "stuck", "exit 0", "right")
rig.verdict(end == "stuck", f"the drain: {end}; {k.brief()}")
