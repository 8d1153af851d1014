"""The answer to one get of a reads=1 object is slow. Another client's lookup of it is lost, and
that client asks again. Looks for both being given the object. --control loses no lookup.
"""

import threading
from concurrent import futures

import leasehold
from tests.bugs import rig

node, pool = rig.Node(32, **rig.LEAN), futures.ThreadPoolExecutor()
node.client().put("rollout", b"PAYLOAD", reads=1)
slow, lossy = rig.Proxy(node.address), rig.Proxy(node.address)
granted, arrives = threading.Event(), threading.Event()
fates = iter([rig.CONTROL])


def delay_grant(data):
    if b"PAYLOAD" in data:
        granted.set()
        arrives.wait()


def get_through(proxy):
    return leasehold.Client(proxy.address, transport="tcp", timeout=40).get("rollout")


slow.on_reply = delay_grant
lossy.on_request = lambda data: b"rollout" not in data or next(fates, True)
first = pool.submit(get_through, slow)
rig.until(granted.is_set, 30, "the first grant")
second = pool.submit(get_through, lossy)
futures.wait([second], timeout=3)
arrives.set()
got = [first.result(), second.result()]
rig.verdict(all(got), f"the readers got {got}")
