"""Four nodes are about 94% full of kept objects. One comes back empty, and another restarts on its
segment during that refill. The first is given more than its share and fills up, so some copies stay
missing, though the cluster has room for them. --control: no node restarts during the refill.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 16, repair_rate="1MiB", max_objects=100_000, **rig.LEAN)
rig.fill(cluster.c, [f"base/{i}" for i in range(7900)], bytes(4000), keep=True, batch=100)
emptied, restarted = cluster.nodes[:2]
emptied.lose()
emptied.start(wait=False)
if not rig.until(lambda: emptied.stats()["kept_bytes"] > 5 * rig.MiB, 60):
    rig.setup_failed("the refill did not begin")
if not rig.CONTROL:
    restarted.kill()
    time.sleep(2)
    restarted.start(wait=False)
rig.verdict(not cluster.settles(60), cluster.brief())
