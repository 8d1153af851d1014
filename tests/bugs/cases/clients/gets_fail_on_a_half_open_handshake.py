"""A new connection is reset at the node's end only, as the node greets the client. Looks for gets
that go on failing after that fault, though a new client is served. --control: there is no reset.
"""

import contextlib

import leasehold
from tests.bugs import rig

rig.needs_root()
node = rig.Node(16, **rig.LEAN)
stored = rig.keep_all(node.client(timeout=60), ["key"], 10)
client = node.client(transport="tcp", timeout=1)
if not rig.CONTROL:
    rig.nft(
        "table inet cut { chain out { type filter hook output priority 0; "
        f"tcp sport {node.port} tcp flags psh reject with tcp reset; }}; }}"
    )
with contextlib.suppress(leasehold.Unavailable):
    client.get("key")
rig.nft("flush ruleset")
rig.allow_only(rig.tally(node.client(transport="tcp", timeout=60), stored), "right")
served = rig.until(lambda: client.get("key"), 60 if rig.CONTROL else 3)
rig.verdict(not served, f"after the fault, the old client was served: {bool(served)}")
