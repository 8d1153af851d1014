"""Six nodes that are 90% full of plain objects are stopped together, with etcd down, and started
one at a time, each 2 s after the last is ready. The second has rebooted. Some of its copies are
made on the full nodes, which evict, though nothing is put and `--rejoin-wait` never ends.
--control: the rebooted node is started last.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(6, 16, **rig.LEAN)
stored = {f"k{i}": rig.padded(f"k{i}", 4096) for i in range(11100)}
cluster.c.put_many(stored)
if rig.tally(cluster.c, stored)["right"] < len(stored):
    rig.setup_failed("they do not fit")
cluster.etcd.kill()
for node in cluster.nodes:
    node.send(15)
for node in cluster.nodes:
    node.process.wait()
cluster.etcd.start()
cluster.nodes[-1 if rig.CONTROL else 1].lose()
for node in cluster.nodes:
    node.start()
    time.sleep(2)
cluster.settle()
counts = rig.tally(cluster.client(), stored)
rig.allow_only(counts, "right", "missing")
rig.verdict(counts["right"] < len(stored), f"{dict(counts)}")
