"""A cluster that was stopped one node at a time cannot be started one node at a time.

Three nodes with segments are stopped cleanly, one after another, as by a loop over ssh. They are
started in the same order, each once the last is ready. The first never says `ready`, and serves
nobody, for 5.5 minutes. --control stops them all at once.
--long waits to see how long it takes.
"""

import sys
import time

from tests.bugs import rig

cluster = rig.Cluster(3, 128, **rig.LEAN)
nodes = cluster.nodes
keys = [f"k{i}" for i in range(3000)]
stored = rig.keep_all(cluster.client(), keys, 100)
for node in nodes:
    node.process.terminate()
    if not rig.CONTROL:
        node.process.wait()
        time.sleep(0.5)
for node in nodes:
    node.process.wait()
time.sleep(3)

for node in nodes:
    began = time.time()
    ready = node.start(wait=False).is_ready(400 if "--long" in sys.argv else 45)
    took = time.time() - began
    if node.process.poll() is not None:
        rig.setup_failed(node.tail())
    if not ready or took > 45:
        rig.say("its log ends:", node.tail(2))
        rig.verdict(
            True, f"{node.host} was {'ready only' if ready else 'not ready'} after {took:.0f} s"
        )
    rig.say(f"{node.host} was ready after {took:.1f} s")
rig.verdict(False, f"all were ready; {rig.tally(cluster.client(), stored)}")
