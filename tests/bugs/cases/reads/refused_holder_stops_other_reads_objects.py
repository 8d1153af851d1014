"""A client holds a lease on a reads=1 object, and both of its copies crash. Fresh copies take new
reads=1 objects in that partition, and their head restarts. Looks for gets of the new objects, which
nobody holds, failing. --control: the first client has released its object's lease.
"""

import time

from tests.bugs import rig
from tests.recorder.layout import partition

cluster = rig.Cluster(5, 16, lease_ttl="60s", **rig.LEAN)
tag, c = cluster.tags()(0, 1), cluster.client(timeout=30)
c.put(f"old/{tag}", b"old", reads=1)
held = cluster.client().lease(f"old/{tag}")
if rig.CONTROL:
    held.release_unread()
for node in cluster.nodes[:2]:
    node.kill()
new = {f"new/{tag}{i}": b"new" for i in range(20)}
c.put_many(new, reads=1)
head = cluster.chains()[partition(tag)][0]
head.kill()
head.start()
c.put(f"probe/{tag}", b"x")
time.sleep(4)
counts = rig.tally(cluster.client(timeout=8), new)
rig.verdict(counts["right"] < len(new), f"gets of objects that nobody holds: {dict(counts)}")
