"""A node that goes silent just before a call's `timeout` ends makes the call run over.

The call's node has no second copy to write to, and refuses it again and again. --control leaves
that node running.
"""

# marks: cores=2

import threading
import time

import leasehold
from tests.bugs import rig

TIMEOUT = 8
KNOWN = TIMEOUT / 16 + 0.5  # The half second is for a busy machine.

cluster = rig.Cluster(2, 32, **rig.LEAN)
cluster.nodes[1].stop()
client = cluster.nodes[0].client(timeout=TIMEOUT)
client.stats()
if not rig.CONTROL:
    threading.Timer(TIMEOUT - 0.2, cluster.nodes[0].pause).start()
began = time.monotonic()
try:
    client.put("key", b"value")
    outcome = "stored"
except leasehold.Unavailable:
    outcome = "Unavailable"
over = time.monotonic() - began - TIMEOUT
rig.allow_only({outcome if over < KNOWN else "over by more than a sixteenth": over}, "Unavailable")
rig.verdict(over > 0.2, f"the call ran over by {over:.2f} s")
