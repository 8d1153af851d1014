"""The renewals of one reader that never releases make a reads=3 object evictable.

A client with release=False holds one view for 2.5 TTLs, and closes it. No other lease is ever
taken. Once its lease has expired, plain puts turn the memory over, and the two other readers
find nothing.
--control closes the view before its first renewal.
"""

import time

from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(16, lease_ttl="1s")
c, old = node.client(), node.client(release=False)
keys = [f"rollout/{i}" for i in range(20)]
c.put_many(dict.fromkeys(keys, bytes(10000)), reads=3)
views = [old.lease(k).view() for k in keys]
time.sleep(0 if rig.CONTROL else 2.5)
for view in views:
    view.close()
time.sleep(2.5)
stats = c.stats()[0]
rig.say(stats["grants"], "grants,", stats["renewals"], "renewals")
for i in range(64):
    c.put(f"other/{i}", bytes(MiB))
lost = sum(v is None for v in c.get_many(keys))
rig.verdict(lost != 0, f"{lost} of {len(keys)} reads=3 objects were evicted after one lease each")
