"""One flipped bit in a segment's clock offset is accepted, and every object with a `ttl` is gone at
the next start.
--control flips nothing.
"""

import leasehold as lh
from tests.bugs import rig

node = rig.Node(128, **rig.LEAN)
client = lh.Client(node.address)
keys = [f"k{i}" for i in range(1000)]
stored = {k: rig.padded(k, 100) for k in keys}
client.put_many(stored, keep=True, ttl=86400)
node.stop()
with open(node.segment, "r+b") as file:
    file.seek(4096 + 64 + 32 * 64 + 24 * 4096 + 8 + 6)  # Bit 48 of NodeState::clock_offset: 3 days.
    byte = file.read(1)[0]
    file.seek(-1, 1)
    file.write(bytes([byte ^ (not rig.CONTROL)]))
if not node.start(wait=False).is_ready():
    rig.verdict(False, "refused: " + node.tail(1))
counts = rig.tally(client, stored)
rig.verdict(
    counts["right"] < 1000, f"kept objects with a ttl of a day, after the restart: {dict(counts)}"
)
