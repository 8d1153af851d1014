"""A put whose reply is lost evicts its own value when it is retried, and is then acknowledged.

A TCP proxy breaks the connection once, instead of passing on the reply to a put of 40 MiB into
an otherwise empty node of 64 MiB. The put returns a version, and the node holds nothing. The
control breaks nothing.
"""

import leasehold as lh
from tests.bugs import rig

SIZE = 40 << 20


class LosesOneReply(rig.Proxy):
    def __init__(self, target):
        super().__init__(target)
        self.sent, self.is_armed = 0, not rig.CONTROL
        self.on_request, self.on_reply = self._count, self._lose

    def _count(self, data):
        self.sent += len(data)

    def _lose(self, data):
        loses = self.is_armed and self.sent > SIZE
        self.is_armed &= not loses
        return not loses


runs, lost = 5, 0
for _ in range(runs):
    node = rig.Node(64, segment=None)
    proxy = LosesOneReply(node.address)
    with lh.Client(proxy.address, transport="tcp") as c:
        version = c.put("shard", bytes(SIZE))
        if proxy.is_armed:
            rig.setup_failed("the proxy saw no reply to the put")
        found, stats = c.contains("shard"), c.stats()[0]
    print(
        f"version {version}, contains {found}, objects {stats['objects']}, "
        f"evictions {stats['evictions']}"
    )
    lost += not found
    node.kill()
rig.verdict(lost, f"{lost} of {runs} acknowledged puts were missing from an otherwise empty node")
