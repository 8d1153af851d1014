"""A get of a reads=1 object hears no answer and fails, and its client closes while it is cut off.
Looks for another reader that is not given the object. --control loses the request instead.
"""

import contextlib

import leasehold
from tests.bugs import rig

node = rig.Node(32, lease_ttl="120s", **rig.LEAN)
proxy = rig.Proxy(node.address)
first = leasehold.Client(proxy.address, transport="tcp", timeout=3)
node.client().put("rollout", b"PAYLOAD", reads=1)
rig.until(lambda: first.contains("rollout"), 30, "the first reader's connection")


def cut_at_the_grant(data):
    if b"PAYLOAD" in data:
        proxy.on_request = lambda _: False
    return b"PAYLOAD" not in data


proxy.on_request = lambda data: not (rig.CONTROL and b"rollout" in data)
proxy.on_reply = cut_at_the_grant
with contextlib.suppress(leasehold.Unavailable):
    rig.setup_failed(f"the first get gave {first.get('rollout')}")
first.close()
got = rig.tally(node.client(timeout=3), {"rollout": b"PAYLOAD"})
rig.allow_only(got, "right", "Unavailable")
rig.verdict(got["Unavailable"], f"the second reader got {dict(got)}")
