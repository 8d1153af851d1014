"""A node that goes silent just before a call's `timeout` ends makes the call run over.

The call's node has no second copy to write to, and refuses it again and again. --control leaves
that node running.
"""

import contextlib
import threading
import time

import leasehold
from tests.bugs import rig

TIMEOUT = 8

cluster = rig.Cluster(2, 32, **rig.LEAN)
cluster.nodes[1].stop()
client = cluster.nodes[0].client(timeout=TIMEOUT)
client.stats()
if not rig.CONTROL:
    threading.Timer(TIMEOUT - 0.2, cluster.nodes[0].pause).start()
began = time.monotonic()
with contextlib.suppress(leasehold.Unavailable):
    client.put("key", b"value")
over = time.monotonic() - began - TIMEOUT
rig.verdict(over > 0.2, f"the call ran over by {over:.2f} s")
