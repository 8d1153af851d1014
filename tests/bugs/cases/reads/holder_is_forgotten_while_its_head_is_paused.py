"""A reader has a lease on a `reads=1` object while its head pauses for 3 s, and a second reader
gets the object. The node wakes, and the holder reads it too, within its lease. Looks for its
release giving true as well. The control pauses no node.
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
    if not rig.CONTROL:
        head.pause()
    other = pool.submit(second.get, "rollout")
    time.sleep(3)
    head.resume()
    read, counted = lease.read(), lease.release()
rig.verdict(
    counted == (other.result() is not None),
    f"the holder read {read} and its release gave {counted}; the other got {other.result()}",
)
