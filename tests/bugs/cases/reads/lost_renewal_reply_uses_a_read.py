"""One connection breaks while a renewal's reply is on its way. The reader renews again, reads and
releases. The reads=2 objects are then evictable after one lease, and the second reader misses
them. --control: the connection breaks before the renewal reaches the node.
"""

import time

import leasehold as lh
from tests.bugs import rig

node = rig.Node(32, lease_ttl="3s")
c, proxy = lh.Client(node.address), rig.Proxy(node.address)
keys = [f"rollout/{i}" for i in range(20)]
c.put_many(dict.fromkeys(keys, b"\x11" * 100_000), reads=2)
reader = lh.Client(proxy.address, transport="tcp")
leases = reader.lease_many(keys)
broken = []


def break_once(data):
    return bool(broken) or bool(broken.append(1))


for lease in leases:
    broken.clear()
    setattr(proxy, "on_request" if rig.CONTROL else "on_reply", break_once)
    lease.renew()
    if not broken:
        rig.setup_failed("the renewal did not pass the proxy")
    proxy.on_request = proxy.on_reply = lambda data: True
    lease.read()
    lease.release()
    time.sleep(0.03)
time.sleep(4.5)
rig.say(
    "reads left:",
    sorted({o.reads_left for o in c.scan("rollout/")}),
    "on",
    len([*c.scan("rollout/")]),
    "objects",
)
rig.churn(c, 128)
lost = c.get_many(keys).count(None)
rig.verdict(lost, f"{lost} of {len(keys)} reads=2 objects were evicted after one lease")
