"""A get of a reads=1 object hears no answer, and fails. Its client lives on, and its link comes
back. Looks for another reader that is not given the object. --control loses the request instead.
"""

import contextlib

import leasehold
from tests.bugs import rig

node = rig.Node(32, lease_ttl="60s", **rig.LEAN)
proxy = rig.Proxy(node.address)
first = leasehold.Client(proxy.address, transport="tcp", timeout=2)
node.client().put("rollout", b"PAYLOAD", reads=1)
rig.until(lambda: first.contains("rollout"), 30, "the first reader's connection")
proxy.on_request = lambda data: not (rig.CONTROL and b"rollout" in data)
proxy.on_reply = lambda data: b"PAYLOAD" not in data
with contextlib.suppress(leasehold.Unavailable):
    rig.setup_failed(f"the first get gave {first.get('rollout')}")
proxy.on_reply = lambda _: True
rig.until(lambda: not first.contains("other"), 30, "the link's return")
got = rig.tally(node.client(timeout=5), {"rollout": b"PAYLOAD"})
rig.allow_only(got, "right", "Unavailable")
rig.verdict(got["Unavailable"], f"the second reader got {dict(got)}")
