"""A put ends in Unavailable, long before its `timeout`, after one crash of its head, if the next
copy has restarted since the client fetched its map.

Of three nodes, one restarts while a client is idle, and the cluster becomes whole. The client then
puts, and the head dies with the put unanswered. --control does not restart the next copy.
"""

# marks: cores=2

import threading
import time

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.LEAN)
head, following = cluster.chains()[0]
key = cluster.tags()(*map(cluster.nodes.index, (head, following))) + "/key"
client = head.client(timeout=20)
client.put(key, b"old", keep=True)
if not rig.CONTROL:
    following.kill()
    following.start()
    cluster.settle()
head.pause()
time.sleep(0.1)
threading.Timer(0.2, head.kill).start()
began = time.monotonic()
try:
    client.put(key, b"new", keep=True)
except lh.Unavailable as error:
    rig.verdict(True, f"Unavailable after {time.monotonic() - began:.1f} s of 20: {error}")
rig.verdict(False, f"the put was stored after {time.monotonic() - began:.1f} s")
