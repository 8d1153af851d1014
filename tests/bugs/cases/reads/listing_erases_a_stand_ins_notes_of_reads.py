"""Node A of four is down. Objects with `reads=2` are read once from B, and somebody lists keys. The
other two nodes, which have room to spare, are restarted cleanly. B's machine is lost, and A
returns. Each object is then delivered twice more. --control: nobody lists. --job: in place of the
listing, 2,000 `reads=1` objects pass through the partition.
"""

import sys
import time

from tests.bugs import rig

cluster = rig.Cluster(4, 32, **rig.LEAN)
a, b = cluster.chains()[0]
tag = cluster.tags()(cluster.nodes.index(a), cluster.nodes.index(b))
keys = [f"{tag}/{i}" for i in range(200)]
cluster.c.put_many(dict.fromkeys(keys, b"rollout"), reads=2, keep=True)
a.kill()
cluster.c.put(f"{tag}/failed over", b"")
with cluster.client(transport="tcp") as reader:
    assert all(reader.get_many(keys))
    time.sleep(1)
if "--job" in sys.argv:
    for step in range(20):
        rollouts = [f"{tag}/{step}/{i}" for i in range(100)]
        cluster.c.put_many(dict.fromkeys(rollouts, b"rollout"), reads=1)
        assert all(cluster.c.get_many(rollouts))
    time.sleep(1)
elif not rig.CONTROL:
    list(cluster.c.scan("another job/"))
for node in set(cluster.nodes) - {a, b}:
    node.stop()
    node.start()
cluster.c.put(f"{tag}/has two copies", b"")
time.sleep(1.5)
b.lose()
a.start(wait=False)
b.start(wait=False)
view = cluster.settle()
served = [sum(each is not None for each in cluster.c.get_many(keys)) for _ in range(3)]
rig.verdict(served != [200, 0, 0], f"reads 2, 3 and 4 got {served}; {view['lost_partitions']} lost")
