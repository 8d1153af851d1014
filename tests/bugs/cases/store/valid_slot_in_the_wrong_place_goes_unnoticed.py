"""An object's slot is overwritten with a whole, valid one: another object's, a free one, or its own
from before the key was removed. A listing then leaves the key out, or after a restart it misses or
is back, with no error. Zeros are tried too. --control writes nothing.
"""

import os

import leasehold
from tests.bugs import rig
from tests.bugs.rig import raw

SLOT = 64


def damaged_node(kind: str) -> tuple[rig.Node, dict[str, bytes]]:
    node = rig.Node(8, lease_ttl="1s", **rig.FEW_THREADS)
    c = node.client(timeout=2)
    stored = {"{a}other": b"other", "{a}value": b"value"}
    for key, value in stored.items():
        c.put(key, value, keep=True)
    other, slot = (raw.Connection(node.address).lookup(key.encode())[0] for key in stored)
    rig.until(lambda: node.stats()["leased_bytes"] == 0, 20, "the leases' end")
    with open(node.segment, "r+b", buffering=0) as file:
        source = {"another's": other, "a free one": slot + 100 * SLOT}.get(kind, slot)
        image = bytes(SLOT) if kind == "zeros" else os.pread(file.fileno(), SLOT, source)
        if kind == "its own":
            c.remove("{a}value")
            del stored["{a}value"]
        os.pwrite(file.fileno(), b"" if rig.CONTROL else image, slot)
    return node, stored


wrong = []
for kind in ("another's", "a free one", "zeros", "its own"):
    for restarts in (False, True):
        node, stored = damaged_node(kind)
        if restarts:
            node.kill()
            if not node.start(wait=False).is_ready():
                wrong.append(f"{kind}: the segment is refused")
                continue
        try:
            listed = node.client(timeout=2).list("{a}v").objects
        except leasehold.Unavailable:
            if rig.CONTROL:
                raise
        else:
            if len(listed) != len(stored) - 1:
                wrong.append(f"{kind}, restarts={restarts}: the listing is {listed}")
        if node.running:
            node.kill()
rig.verdict(bool(wrong), "; ".join(wrong) or "no wrong answer")
