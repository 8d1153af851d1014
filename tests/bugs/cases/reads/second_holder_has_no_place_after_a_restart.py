"""Two clients have each read reads=2 objects under leases. The node restarts, and they release a
second apart. Looks for a third reader being given the objects. --control does not restart it.
"""

import time
from concurrent import futures

from tests.bugs import rig

node, keys = rig.Node(16, **rig.LEAN), [f"rollout/{i}" for i in range(60)]
node.client().put_many({key: key.encode() for key in keys}, reads=2)
holders = [node.client(transport="tcp").lease_many(keys) for _ in range(2)]
for leases in holders:
    assert all(lease.read() for lease in leases)
third = futures.ThreadPoolExecutor(len(keys)).map(node.client(timeout=30).get, keys)
time.sleep(1.5)
if not rig.CONTROL:
    node.stop()
    node.start()
time.sleep(3)
counted = []
for leases in holders:
    counted.append([lease.release() for lease in leases])
    time.sleep(1)
thrice = sum(all(each) for each in zip(*counted, third, strict=True))
rig.verdict(thrice, f"{thrice} of {len(keys)} reads=2 objects reached three readers")
