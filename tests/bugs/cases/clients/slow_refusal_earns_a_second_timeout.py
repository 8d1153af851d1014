"""A node that has no second copy refuses a remove, and is paused for most of the call's `timeout`
first. That slow answer gives the call its whole `timeout` again. --control pauses nothing.
"""

# marks: cores=2

import threading
import time

import leasehold
from tests.bugs import rig

TIMEOUT, PAUSE = 6, 4

cluster = rig.Cluster(2, 32, **rig.LEAN)
cluster.nodes[1].stop()
client = cluster.nodes[0].client(timeout=TIMEOUT, transport="tcp")
client.stats()
if not rig.CONTROL:
    cluster.nodes[0].pause()
    threading.Timer(PAUSE, cluster.nodes[0].resume).start()
began = time.monotonic()
try:
    client.remove("key")
    rig.setup_failed("the remove was not refused")
except leasehold.Unavailable:
    over = time.monotonic() - began - TIMEOUT
rig.verdict(over > PAUSE / 2, f"the call ran over by {over:.2f} s")
