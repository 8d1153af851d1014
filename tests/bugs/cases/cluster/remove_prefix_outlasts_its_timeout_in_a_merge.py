"""Both copies of some keys return after a crash, and are merged slowly with what was put meanwhile.
Looks for a remove_prefix that waits for all of that, whatever its timeout. --control crashes no
node.
"""

import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 64, repair_rate="256KiB", **rig.LEAN)
rig.keep_all(cluster.c, [f"old/{n}" for n in range(20_000)], 2000)
victims = [] if rig.CONTROL else cluster.chains()[0]
for node in victims:
    node.kill()
cluster.until(lambda view: sum(not member["up"] for member in view["members"]) == len(victims))
rig.keep_all(cluster.c, [f"new/{n}" for n in range(20_000)], 2000)
for node in victims:
    node.start(wait=False)
cluster.until(lambda view: all(member["up"] for member in view["members"]))
began = time.monotonic()
try:
    outcome = cluster.client(timeout=5).remove_prefix("old/1000")
except leasehold.Unavailable as error:
    outcome = repr(error)
took = time.monotonic() - began
rig.verdict(took > 20, f"{outcome} after {took:.1f} s, with a timeout of 5 s")
