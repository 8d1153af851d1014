"""A put that one copy refuses has already evicted on the other. --control: the full copy is the one
that is asked first.
"""

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(4, 64, **rig.FEW_THREADS)
cl, pair = cluster.client(), cluster.tags()
order = cluster.members()
full, other = (order[0], order[1]) if rig.CONTROL else (order[1], order[0])
for i in range(40):
    cl.put(f"{pair(full, order[2])}kept{i}", bytes(MiB), keep=True)
for i in range(240):
    cl.put(f"{pair(other, order[3])}plain{i}", bytes(256 << 10))
try:
    cl.put(f"{pair(full, other)}large", bytes(48 * MiB))
    rig.setup_failed("it was stored")
except lh.Full:
    pass
evicted = sum(s["evictions"] for s in cluster.stats())
rig.verdict(
    evicted, f"a refused put of 48 MiB evicted {evicted} of 240 objects from its other copy"
)
