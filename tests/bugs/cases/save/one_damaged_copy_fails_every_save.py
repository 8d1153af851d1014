"""The bytes of some values are damaged on one of two nodes. Looks for a save that fails, or has
those bytes. --control damages nothing.
"""

import mmap

import leasehold
from tests.bugs import rig

cluster, folder = rig.Cluster(2, 16, **rig.LEAN), rig.folder()
values = {f"job/{n}": b"precious" + bytes([n]) * 10_000 for n in range(40)}
for n, (key, value) in enumerate(values.items()):
    cluster.c.put(key, value, keep=n % 2 == 0, reads=n % 2 or None)
with open(cluster.nodes[0].segment, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
    at = 0
    for _ in [] if rig.CONTROL else values:
        if (at := memory.find(b"precious", at)) < 0:
            rig.setup_failed("a value is not in the segment")
        memory[at] ^= 1
try:
    cluster.c.save("job/", folder)
except leasehold.Unavailable as error:
    rig.verdict(True, str(error))
left = sum(cluster.c.contains_many([*values]))
cluster.c.load(folder, replace=True)
right = sum(cluster.c.get(key) == value for key, value in values.items())
rig.verdict(
    min(left, right) < len(values), f"of {len(values)}, {left} stayed and {right} came back"
)
