"""A put fits on the head of its chain, and not on the next copy. Its `Full` does not say what
holds that copy's memory. --control: the full node is the head.
"""

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

k = rig.Cluster(3, 16, **rig.LEAN)
tag = k.tags()
k.c.put(f"{tag(1, 2)}/kept", bytes(15 * MiB), keep=True)
try:
    k.c.put(f"{tag(1, 0) if rig.CONTROL else tag(0, 1)}/new", bytes(2 * MiB))
except lh.Full as error:
    rig.verdict("15 MiB is kept" not in str(error), str(error))
rig.setup_failed("the put was stored")
