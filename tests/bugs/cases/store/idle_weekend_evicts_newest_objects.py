"""Objects that have waited 39 to 78 hours look younger than any other, so new puts evict each
other.

A node is filled with plain objects that have each been read, and idles for 63 hours (Friday
evening to Monday morning). Then 200 objects, a fifth of its memory, are put and looked for. No
lease is open while the hours pass.
--control idles for 30 hours.
"""

import sys
import time

from tests.bugs import rig
from tests.bugs.rig import KiB

clock = rig.Clock()
node = rig.Node(64, clock=clock, eviction="lru" if "--lru" in sys.argv else None)
value = bytes(64 * KiB)
with node.client() as c:
    for i in range(4000):
        c.put(f"friday/{i}", value)
        c.get(f"friday/{i}")
time.sleep(0.5)
clock.step((30 if rig.CONTROL else 63) * 3600)
time.sleep(0.5)
c = node.client()
keys = [f"monday/{i}" for i in range(200)]
for key in keys:
    c.put(key, value)
there = sum(c.contains_many(keys))
old = sum(1 for _ in c.scan("friday/"))
rig.verdict(
    there != len(keys),
    f"{len(keys) - there} of {len(keys)} new objects were evicted unread, "
    f"while {old} idle ones stayed",
)
