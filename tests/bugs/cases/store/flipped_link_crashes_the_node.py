"""One bit flips in an object's link to its neighbour in an eviction queue. The node follows the
link when the object is removed, and crashes. --control flips nothing.
"""

# marks: open

import contextlib

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import raw

NEXT_LINK_TOP_BYTE = 44 + 3

node = rig.Node(8, lease_ttl="1s", **rig.FEW_THREADS)
c = node.client(timeout=2)
c.put("value", b"plain")
slot, _ = raw.Connection(node.address).lookup(b"value")
rig.until(lambda: node.stats()["leased_bytes"] == 0, 20, "the lease's end")
with open(node.segment, "r+b") as file:
    file.seek(slot + NEXT_LINK_TOP_BYTE)
    file.write(b"" if rig.CONTROL else b"\x40")
with contextlib.suppress(lh.Unavailable):
    c.remove("value")
rig.until(lambda: not node.running, 2 if rig.CONTROL else 20)
rig.verdict(not node.running, f"the node {'runs' if node.running else 'has crashed'}")
