"""Two of three nodes are stopped in turn, and the last is killed. The first two are started again.
They wait 5.5 minutes for the third before they serve.
--control: the last one is stopped cleanly too.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.LEAN)
*first, last = cluster.nodes
for node in first:
    node.stop()
    time.sleep(1)
last.stop() if rig.CONTROL else last.kill()
time.sleep(3)
for node in first:
    node.start(wait=False)
is_ready = rig.until(lambda: all(node.is_ready(0) for node in first), 20)
rig.verdict(not is_ready, f"the two nodes are {'' if is_ready else 'not '}ready within 20 s")
