"""One node of three is killed, its clock steps back by an hour, and it is started again. Its
copies of objects with a ttl of 8 s stay for that hour, though the other copies have expired.
--control: the same step comes just before the kill, so the old process sees it.
"""

import time

from tests.bugs import rig

clock = rig.Clock()
cluster = rig.Cluster(3, 32, each=lambda i: {"clock": clock} if i == 0 else {}, **rig.LEAN)
node, keys = cluster.nodes[0], [f"lock/{i}" for i in range(300)]
cluster.c.put_many(dict.fromkeys(keys, b"owner"), ttl=8, keep=True)
ends = time.monotonic() + 8
if rig.CONTROL:
    clock.step(-3600)
time.sleep(0.3)
node.kill()
if not rig.CONTROL:
    clock.step(-3600)
node.start()
cluster.settle()
time.sleep(max(ends + 10 - time.monotonic(), 0))
there = sum(value is not None for value in cluster.c.get_many(keys))
shut = cluster.c.put_many(dict.fromkeys(keys, b"next"), if_absent=True).count(None)
rig.verdict(
    there or shut, f"10 s after their ttl, {there} of 300 read, and {shut} refuse if_absent"
)
