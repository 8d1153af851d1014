"""One bit flips in an object's link to its neighbour in an eviction queue. The node follows the
link when the object is read or removed, and crashes. It must say why it exits, and lose nothing.
--control flips nothing.
"""

from tests.bugs import rig
from tests.bugs.rig import raw

NEXT_LINK_TOP_BYTE = 44 + 3
STORED = {"value": b"plain"}

for removes in (False, True):
    node = rig.Node(8, lease_ttl="1s", **rig.FEW_THREADS)
    c = node.client(timeout=2)
    c.put_many(STORED)
    slot, _ = raw.Connection(node.address).lookup(b"value")
    rig.until(lambda node=node: node.stats()["leased_bytes"] == 0, 20, "the lease's end")
    with open(node.segment, "r+b") as file:
        file.seek(slot + NEXT_LINK_TOP_BYTE)
        file.write(b"" if rig.CONTROL else b"\x40")
    (result,) = (c.remove_many if removes else c.get_many)([*STORED], return_exceptions=True)
    failed = isinstance(result, Exception)
    if failed:
        rig.until(lambda node=node: not node.running, 20)
        if not node.exited_for_damage():
            rig.verdict(True, f"the node's exit code is {node.process.poll()}")
        node.start()
    elif result != (True if removes else b"plain"):
        rig.verdict(True, f"removes={removes}: the call gave {result}")
    allowed = [b"plain"] if not removes else [b"plain", None] if failed else [None]
    if (left := node.client().get("value")) not in allowed:
        rig.verdict(True, f"removes={removes}: the key has {left}")
rig.verdict(False, "no crash, and no wrong answer")
