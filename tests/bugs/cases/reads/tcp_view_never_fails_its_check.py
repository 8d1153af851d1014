"""A view's check, and leaving its `with`, must raise if its node died or its lease lapsed. By TCP
they never do, so a remote reader of a reads=1 object is not told that its read will not count.
--control uses shared memory.
"""

import time

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(3, 32, lease_ttl="1s", **rig.FEW_THREADS)
cl = cluster.client(transport="shm" if rig.CONTROL else "tcp")
quiet = 0
for name in ("lapsed", "died"):
    cl.put(name, b"x" * 200000, reads=1)
    try:
        with cl.lease(name) as lease, lease.view() as view:
            node = next(n for n in cluster.nodes if n.address == lease.node)
            if name == "died":
                node.kill()
            else:
                node.pause()
                time.sleep(2.5)
                node.resume()
            time.sleep(3)
            rig.say(name, "lease.remaining", lease.remaining)
            view.check()
        quiet += 1
        rig.say(
            name,
            "no error; another client then gets it again:",
            cluster.client().get(name) is not None,
        )
    except lh.LeaseInvalid as e:
        rig.say(name, "LeaseInvalid:", e)
    if name == "lapsed":
        cluster.settles()
rig.verdict(quiet, f"{quiet} of 2 views passed their check after the lease had ended")
