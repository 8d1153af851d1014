"""The last copy answers a read's count. A client that stops hearing that node alone waits in a get
of a `reads` object until its timeout, or 11 s, though the head is in reach and has counted the
read. A put in the same state turns to the head after 1.2 s. --control: there is no cut.
"""

# marks: open

import os
import time

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(3, 32, **rig.LEAN)
head, tail = cluster.chains()[0]
tag = cluster.tags()(cluster.nodes.index(head), cluster.nodes.index(tail))
keys = [f"{tag}{i}" for i in range(3)]
cluster.c.put_many(dict.fromkeys(keys, b"value"), reads=1)
reader = cluster.client(transport="tcp", timeout=25)
rig.until(lambda: all(node["transport"] for node in reader.transports()), 60, "connecting")
reader.get(keys.pop())  # From now on it asks the head first.
if not rig.CONTROL:
    rig.drop_replies(tail, os.getpid())
seconds = []
for key in keys:
    began = time.monotonic()
    if reader.get(key) != b"value":
        rig.verdict(True, f"{key} did not read")
    seconds.append(round(time.monotonic() - began, 2))
rig.verdict(max(seconds) > 5, f"with a timeout of 25 s, gets took {seconds} s")
