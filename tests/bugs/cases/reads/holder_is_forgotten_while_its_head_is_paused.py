"""A `reads=1` object reaches two readers if its head pauses for 3 s while one has a lease on it.

The holder runs throughout and is in reach. It has not read yet, and keeps no place at the new head,
since the map has its node as down. A second reader gets the object. The node wakes, and the holder
reads the object too, within its lease. Its release gives true. The control pauses no node.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
first, second = (cluster.client(transport="tcp") for _ in range(2))
cluster.c.put("rollout", b"tokens", reads=1)
lease = first.lease("rollout")
(head,) = (node for node in cluster.nodes if node.address == lease.node)
with ThreadPoolExecutor() as pool:
    other = pool.submit(second.get, "rollout")
    if not rig.CONTROL:
        head.pause()
    time.sleep(3)
    head.resume()
    read, counted = lease.read(), lease.release()
rig.verdict(
    other.result() is not None,
    f"the holder read {read} and its release gave {counted}; the other got {other.result()}",
)
