"""A save of plain keys takes 99.5% of a node, which has since filled with other plain keys. The
load succeeds, but has evicted some of its own, though all fit. --control loads on an empty node.
"""

import random

from tests.bugs import rig

c, draw = rig.Node(32, **rig.LEAN).client(), random.Random(1)
stored, folder, room = {}, rig.folder(), 32 * rig.MiB * 0.995
while (room := room - (size := 64 * draw.randint(250, 750))) > 0:
    stored[f"job/{len(stored)}"] = bytes(size)
c.put_many(stored)
if c.save("job/", folder)["objects"] != len(stored):
    rig.setup_failed("the keys did not fit")
missing = []
for _ in range(10):
    c.remove_prefix("job/")
    if not rig.CONTROL:
        rig.fill(c, (f"other/{i}" for i in range(1600)), bytes(20000), batch=200)
    c.load(folder)
    missing.append(rig.tally(c, stored)["missing"])
rig.verdict(any(missing), f"missing of {len(stored)} after each load: {missing}")
