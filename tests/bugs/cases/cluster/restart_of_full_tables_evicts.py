"""Seven nodes have object tables that are full of small plain objects. Five are stopped cleanly and
started again two seconds later, with no call in between. Objects are gone all the same.
--control: the tables are 90% full.
"""

import time

from tests.bugs import rig

k = rig.Cluster(7, 16, max_objects=65536, **rig.LEAN)
keys = [f"p/{i}" for i in range(200_000 if rig.CONTROL else 260_000)]
rig.fill(k.c, keys, bytes(8))
sample = keys[::10]
stored = {key: got for key, got in zip(sample, k.c.get_many(sample), strict=True) if got}


def show():
    stats = k.stats()
    for name in "objects", "evictions", "repair_objects":
        rig.say(name, [s.get(name) for s in stats])


show()
before = k.chains()
stopped = k.nodes[:5]
for node in stopped:
    node.process.terminate()
for node in stopped:
    node.process.wait()
time.sleep(2)
for node in stopped:
    node.start(wait=False)
k.settle()
show()
moved = sum(set(a) != set(b) for a, b in zip(before, k.chains(), strict=True))
counts = rig.tally(k.c, stored)
rig.allow_only(counts, "right", "missing" if moved else "right")
rig.verdict(counts["right"] < len(stored), f"{dict(counts)}; {moved} partitions changed nodes")
