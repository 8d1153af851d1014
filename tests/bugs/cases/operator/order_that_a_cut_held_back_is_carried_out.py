"""A connection stalls just as a `drain` is sent on it. The operator repeats the drain, and undoes
it. The stall ends. Looks for a drain that comes back. --control: that connection breaks instead.
"""

import contextlib
import threading

import leasehold
from tests.bugs import rig

proxies = {(listen := rig.free_address()): rig.Proxy(listen) for _ in range(3)}
settings = [{"listen": listen, "advertise": proxy.address} for listen, proxy in proxies.items()]
cluster = rig.Cluster(3, 16, each=settings.__getitem__, **rig.LEAN)
operator = cluster.client(timeout=60, transport="tcp")
drain = {"op": "drain", "node": cluster.nodes[0].address}
first, stall_ends = threading.Lock(), threading.Event()


def hold_back(data):
    if b'"drain"' in data and b'"within_ms"' in data and first.acquire(blocking=False):
        return stall_ends.wait() and not rig.CONTROL
    return True


def is_draining():
    return any(member["draining"] for member in cluster.view()["members"])


for proxy in proxies.values():
    proxy.on_request = hold_back
while not first.locked():
    with contextlib.suppress(leasehold.Unavailable):
        cluster.client(timeout=2, transport="tcp").admin(drain)
operator.admin(drain)
rig.until(is_draining, 60, "the drain")
operator.admin(drain | {"op": "undrain"})
rig.until(lambda: not is_draining(), 60, "the undo")
stall_ends.set()
rig.verdict(rig.until(is_draining, 10), str(cluster.brief()))
