"""A put ends in `InvalidArgument`, which says that nothing was stored, and its item is delivered.

Two of four nodes are smaller than the item. The writer's own node is behind a proxy, which holds
its replies for a second. So the standby goes to a small node.
--control: no reply is held.
"""

# marks: cores=2

import time

import leasehold
from tests.bugs import rig

ITEM, listen = bytes(3 * rig.MiB), rig.free_address()
proxy = rig.Proxy(listen)
SMALL = {"memory": "2MiB"}
OWN = [{"listen": listen, "advertise": proxy.address}, {}, SMALL, SMALL]
k = rig.Cluster(4, 256, suspect_after="1m", each=OWN.__getitem__, **rig.FEW_THREADS)
taker, silent_until, errors, wrong = k.c.queue("job/rollouts"), 0.0, 0, 0
proxy.on_reply = lambda data: time.sleep(max(0, silent_until - time.monotonic()))
for _ in range(4 if rig.CONTROL else 16):
    writer = k.client_on(0, transport="tcp").queue("job/rollouts")
    writer.put(b"connects")
    taker.take(wait=5).done()
    silent_until = 0 if rig.CONTROL else time.monotonic() + 1
    (error,) = writer.put_many([ITEM], return_exceptions=True)
    time.sleep(max(0, silent_until - time.monotonic()))
    taken = sum(taker.take(2, wait=2).done())
    rig.say(repr(error), "and delivered:", taken)
    errors += taken > 0 and "larger than the node" in str(error)
    wrong += taken > 0 and error is not None and not isinstance(error, leasehold.Unavailable)
    if errors == 2:
        break
if errors == 0 and not rig.CONTROL:
    rig.missed_moment("no standby went to a small node")
rig.verdict(wrong > 0, f"{wrong} items were delivered, though their puts were refused for certain")
