"""`reads=2` objects are each read once while a node is away. It returns with all their bytes. Looks
for more bytes on the network than `--repair-rate` allows. --control: they are not read.
"""

# marks: open, racing

import time
from pathlib import Path

from tests.bugs import rig

RATE_MIB = 4


def mib_sent():
    (line,) = (each for each in Path("/proc/net/dev").read_text().splitlines() if "lo:" in each)
    return int(line.split()[1]) / rig.MiB


cluster = rig.Cluster(3, 256, rejoin_wait="5m", repair_rate=f"{RATE_MIB}MiB", **rig.FEW_THREADS)
c = cluster.client(timeout=60, transport="tcp")
keys = [f"r/{i}" for i in range(200)]
for key in keys:
    c.put(key, bytes(rig.MiB), reads=2)
cluster.nodes[0].stop()
for key in [] if rig.CONTROL else keys:
    c.get(key)
before, began = mib_sent(), time.monotonic()
cluster.nodes[0].start()
cluster.settle(120)
mib, seconds = mib_sent() - before, time.monotonic() - began
rig.verdict(mib > 2 * RATE_MIB * seconds + 20, f"{mib:.0f} MiB in {seconds:.1f} s")
