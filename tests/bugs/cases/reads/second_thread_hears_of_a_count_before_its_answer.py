"""Two threads share a lease on a reads=1 value that a rival has had. One calls release(). The other
leaves the lease's `with` while that count is on its way, and ends well, so it keeps a value that is
the rival's. In the control it leaves after the answer.
"""

# marks: open

import threading
import time

import leasehold
from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)
rival = node.client()
rival.put("key", b"rollout", reads=1)
proxy, has_left = rig.Proxy(node.address), threading.Event()
try:
    with leasehold.Client(proxy.address, "tcp").lease("key") as lease:
        lease.read()
        rival.get("key")
        proxy.on_request = lambda data: (has_left.set(), time.sleep(0.5))
        helper = threading.Thread(target=lease.release)
        helper.start()
        helper.join() if rig.CONTROL else has_left.wait()
except leasehold.LeaseInvalid as error:
    rig.verdict(False, repr(error))
rig.verdict(True, "the `with` ended well, though the rival had the only read")
