"""Nodes wait for one that is down, for 5.5 minutes.

Three nodes are stopped cleanly, one after another. The first two are started again. They must
say `ready` and serve.
--control: the last two to be stopped are the ones that are started.
--long: waits up to 7 minutes, to see when it ends.
"""

import sys
import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.FEW_THREADS)
for node in cluster.nodes:
    node.stop()
    time.sleep(1)
time.sleep(3)
began = time.time()
limit = 420 if "--long" in sys.argv else 30
started = [
    node.start(wait=False) for node in (cluster.nodes[:0:-1] if rig.CONTROL else cluster.nodes[:2])
]
ready = sum(node.is_ready(max(0.1, began + limit - time.time())) for node in started)
took = time.time() - began
puts = rig.tally_results(
    cluster.client(timeout=3).put_many(
        {f"new{i}": b"x" for i in range(100)}, return_exceptions=True
    )
)
rig.verdict(
    ready < 2 or took > 30,
    f"{ready} of 2 started nodes said ready within {took:.0f} s; new puts: {puts}",
)
