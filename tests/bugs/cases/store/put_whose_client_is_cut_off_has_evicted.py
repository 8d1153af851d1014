"""A node is full of plain objects. A client is cut off in the middle of a large put. Looks for
objects that were evicted for it, though it failed. --control cuts it off before the put.
"""

# marks: open

import contextlib

import leasehold
from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)
c, proxy, sent = node.client(), rig.Proxy(node.address), []
keys = [f"plain/{n}" for n in range(28)]
rig.fill(c, keys, bytes(rig.MiB), batch=1)
before = sum(c.contains_many(keys))


def cut_off(data):
    sent.append(len(data))
    return not rig.CONTROL and sum(sent) < 8 * rig.MiB


proxy.on_request = cut_off
with contextlib.suppress(leasehold.Unavailable):
    leasehold.Client(proxy.address, transport="tcp", timeout=3).put("large", bytes(16 * rig.MiB))
    rig.setup_failed("the put was stored")
after = sum(c.contains_many(keys))
rig.verdict(after < before, f"the failed put left {after} of {before} objects")
