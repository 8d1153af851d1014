"""While etcd is down, one node of three dies. The other two stop answering, though they hold every
key between them.
--control: there are four nodes.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4 if rig.CONTROL else 3, 32, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(300)], 100)
cluster.etcd.kill()
time.sleep(1.5)
cluster.nodes[0].kill()
time.sleep(3)
counts = rig.tally(cluster.client(timeout=3), stored)
rig.verdict(counts["right"] < len(stored), f"with etcd and one node down: {dict(counts)}")
