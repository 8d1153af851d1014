"""A machine that has lately stalled goes silent, and puts wait far longer than 2 s.

Its stalls were too short for a failover, and ended 2 s before. The control has no stalls.
"""

import time

from tests.bugs import rig

from ..cluster._machines import Machines, cut

cluster = Machines(6, 32, **rig.LEAN)
items, tail = {f"key/{i}": b"x" for i in range(60)}, cluster.chains()[0][1]
for seconds in () if rig.CONTROL else (0.7, 1.4):
    tail.pause()
    time.sleep(seconds)
    tail.resume()
    time.sleep(2)
cluster.c.put_many(items)
if tail not in cluster.chains()[0]:
    rig.missed_moment("the stalls have had the node taken out")
cut(tail, incoming="drop;", outgoing="drop;")
began = time.monotonic()
cluster.c.put_many(items)
took = time.monotonic() - began
rig.verdict(took > 2.3, f"puts went on after {took:.2f} s")
