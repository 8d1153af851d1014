"""A head is cut from its peers and etcd, but not from clients, with puts in flight. A save begins
at once. Looks for a save that returns without some keys. --control cuts nothing.
"""

import threading
import time

import leasehold
from tests.bugs import rig

from ..cluster._machines import Machines, cut

cluster, folder = Machines(4, 32, **rig.LEAN), rig.folder()
saver, writer = cluster.client(transport="tcp"), cluster.client(transport="tcp")
keys = [f"job/{i}" for i in range(2000)]
writer.put_many(dict.fromkeys(keys, b"old"), reads=9)  # Only its head grants such an object.
saver.save("job/", folder)
head = cluster.chains()[0][0]
leases = zip(keys, writer.lease_many(keys), strict=True)
headed = [key for key, lease in leases if lease.node == head.address]
if not rig.CONTROL:
    peers = "".join(f"ip daddr {node.ip} drop;" for node in cluster.nodes if node is not head)
    cut(head, outgoing=f"{peers} tcp dport {cluster.etcd.url.rsplit(':', 1)[1]} drop;")
threading.Thread(target=rig.keep_all, args=(writer, headed[:50], 100), daemon=True).start()
time.sleep(0.05)  # The puts go first, and the save must begin within the 0.6 s that the head has.
try:
    saved = saver.save("job/", folder)["objects"]
except leasehold.Unavailable as error:
    rig.verdict(False, f"the save failed: {error}")
rig.verdict(saved != len(keys), f"the save returned with {saved} of {len(keys)} objects")
