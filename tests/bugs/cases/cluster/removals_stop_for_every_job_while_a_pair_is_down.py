"""While both nodes of one pair are down, `remove_prefix` works some dozen times, and then never.

Each call leaves a mark in every partition of the pair, which no checkpoint can clear. The keys of
the sound nodes should still be removed, and the call should only warn that it is partial. No value
has one copy. In the control, only one of the two is down.
"""

import time
import warnings

import leasehold
from tests.bugs.rig import CONTROL, FEW_THREADS, Cluster, verdict

REMOVALS = 300

warnings.simplefilter("ignore")
cluster = Cluster(6, 64, **FEW_THREADS)
for node in cluster.chains()[0][: 1 if CONTROL else 2]:
    node.kill()
time.sleep(2)
for step in range(REMOVALS):
    cluster.c.put(f"step/{step}/key", b"value", keep=True)
    try:
        cluster.c.remove_prefix(f"step/{step}/")
    except leasehold.Unavailable as error:
        verdict(True, f"removal {step + 1} failed: {error}")
verdict(False, f"all {REMOVALS} removals succeeded")
