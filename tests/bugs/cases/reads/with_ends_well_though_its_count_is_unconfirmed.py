"""Two readers have each read a reads=1 object under a lease. The first has counted. The node stalls
for 2 s as the second, whose `timeout` is 1 s, leaves its `with`. Looks for that `with` ending with
no error, so that both use the value. --control: the node does not stall.
"""

import threading

import leasehold
from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)
first, second = node.client(), node.client(timeout=1)
first.put("key", b"rollout", reads=1)
used = []
try:
    with second.lease("key") as lease:
        value = lease.read()
        used.append(first.get("key"))
        if not rig.CONTROL:
            node.pause()
            threading.Timer(2, node.resume).start()
    used.append(value)
except leasehold.Error as error:
    rig.say(repr(error))
rig.verdict(len(used) != 1, f"the readers were told that they have {used}")
