"""Node A of two is down, and a reader releases 230 objects that it has read. B is restarted on its
segment, and its machine is lost 3 s later. A returns. The reader is alive, and never saw another
copy up, but they are delivered again. --control: B is not restarted.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(2, 32, rejoin_wait="1s", **rig.LEAN)
a, b = cluster.nodes
reader, keys = cluster.client(transport="tcp"), [f"rollout/{i}" for i in range(260)]
reader.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
leases = reader.lease_many(keys[:230])
assert all(lease.read() for lease in leases)
a.kill()
time.sleep(1.5)
reader.release_many(leases[:200])
time.sleep(1)
late = cluster.client(timeout=0.5)
got = late.get_many(keys[230:], return_exceptions=True)
consumed = keys[:230] + [
    key for key, value in zip(keys[230:], got, strict=True) if value == b"rollout"
]
if not rig.CONTROL:
    b.stop()
    b.start()
for lease in leases[200:]:
    lease.release()
    time.sleep(0.1)
b.lose()
a.start(wait=False)
b.start(wait=False)
view = cluster.settle()
reader.contains("anything")  # It sees the new map.
time.sleep(3)
again = sum(each is not None for each in cluster.client().get_many(consumed))
rig.verdict(
    again, f"{again} of {len(consumed)} were delivered again; {view['lost_partitions']} lost"
)
