"""One flipped bit in a slot's lease expiry is accepted at a restart, and an open view's bytes are
then given to other objects.

A client holds a view of a removed object, under an unexpired lease. The node is killed, the bit is
flipped, and the node starts and is filled. --control flips nothing.
"""

import numpy as np

from tests.bugs import rig
from tests.bugs.rig import KiB, MiB, raw

EXPIRY_TOP_BYTE = 16 + 7

node = rig.Node(8, lease_ttl="300s", **rig.FEW_THREADS)
reader = node.client(transport="shm")
reader.put("value", b"\1" * (4 * MiB), keep=True)
slot, _ = raw.Connection(node.address).lookup(b"value")
lease = reader.lease("value")
view = lease.view()
array = np.frombuffer(view, np.uint8)
reader.remove("value")
node.kill()
if not rig.CONTROL:
    with open(node.segment, "r+b") as file:
        file.seek(slot + EXPIRY_TOP_BYTE)
        byte = file.read(1)[0]
        file.seek(-1, 1)
        file.write(bytes([byte ^ 0x80]))
if not node.start(wait=False).is_ready():
    rig.verdict(False, "refused: " + node.tail(1))
rig.fill(node.client(), (f"other/{i}" for i in range(128)), b"\2" * (64 * KiB), keep=True)
changed = np.count_nonzero(array != 1)
rig.verdict(
    changed > 0, f"{changed} bytes of the view changed, with {lease.remaining:.0f} s of lease left"
)
