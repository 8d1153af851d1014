"""Three machines with two nodes each are 88% full of kept objects. The processes of two machines
are killed, the third reboots 3 s later, and all start together. Nothing is put, and all fits as
before. Kept keys stay `Unavailable` with every node up.
--control: the third reboots at the same time.
"""

import time

from tests.bugs import rig

k = rig.Cluster(6, 16, hosts="aabbcc", **rig.LEAN)
stored = rig.keep_all(k.c, [f"k{i}" for i in range(10800)], 4096)
for node in k.nodes[2:]:
    node.send(9)
time.sleep(0 if rig.CONTROL else 3)
for node in k.nodes[:2]:
    node.lose()
for node in k.nodes:
    node.process.wait()
    node.start(wait=False)
k.settles(12)
counts = rig.tally(k.client(timeout=1), stored)
rig.allow_only(counts, "right", "Unavailable")
rig.verdict(counts["right"] < len(stored), f"{dict(counts)}; {k.brief()}")
