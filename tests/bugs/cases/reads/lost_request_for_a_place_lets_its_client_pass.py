"""A holder's first request for a place at a restarted node is lost. It gives the reads=1 object
back, and another reader's grant is slow. Looks for the first being given the object beside that
reader. --control loses no request.
"""

import threading
from concurrent import futures

import leasehold
from tests.bugs import rig

node = rig.Node(32, lease_ttl="120s", **rig.LEAN)
node.client().put("rollout", b"PAYLOAD", reads=1)
slow, lossy = rig.Proxy(node.address), rig.Proxy(node.address)
first = leasehold.Client(lossy.address, transport="tcp", timeout=3)
lease = first.lease("rollout")
requests, granted, arrives = [], threading.Event(), threading.Event()


def lose_the_first(data):
    if b"rollout" not in data:
        return True
    requests.append(data)
    return rig.CONTROL or len(requests) > 1


def delay_grant(data):
    if b"PAYLOAD" in data:
        granted.set()
        arrives.wait()


lossy.on_request, slow.on_reply = lose_the_first, delay_grant
node.stop()
node.start()
rig.until(lambda: len(requests) > (0 if rig.CONTROL else 1), 30, "a request for a place")
lease.release()
other = leasehold.Client(slow.address, transport="tcp", timeout=40)
second = futures.ThreadPoolExecutor().submit(other.get, "rollout")
rig.until(granted.is_set, 30, "the second reader's grant")
got = rig.tally(first, {"rollout": b"PAYLOAD"})
arrives.set()
assert second.result() == b"PAYLOAD"
rig.allow_only(got, "right", "Unavailable")
rig.verdict(got["right"], f"beside the second reader, the first got {dict(got)}")
