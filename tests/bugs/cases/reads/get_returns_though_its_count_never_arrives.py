"""A reader is cut off for good between its read of a reads=1 object and its count. Its get returns
the value, and so does another reader's once the lease has ended.

--control cuts only the answers. To the reader that is the same, but the count has arrived: a get
whose error lacked the value would lose the object.
"""

import leasehold
from tests.bugs import rig


def cut(value):
    setattr(proxy, "on_reply" if rig.CONTROL else "on_request", lambda data: False)
    return value


node = rig.Node(32, lease_ttl="3s", **rig.LEAN)
proxy = rig.Proxy(node.address)
second = node.client(timeout=20)
second.put("key", b"rollout", reads=1)
first = leasehold.Client(proxy.address, "tcp", 2)
(error,) = first.get_many(["key"], decode=cut, return_exceptions=True)
told = getattr(error, "reason", None), getattr(error, "value", None)
other = second.get("key")
rig.verdict(
    told != ("read_unconfirmed", b"rollout") or other != (None if rig.CONTROL else b"rollout"),
    f"the first reader got {error!r} with {told}, and the second {other}",
)
