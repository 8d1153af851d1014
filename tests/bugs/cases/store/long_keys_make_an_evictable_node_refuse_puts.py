"""With its record heap full, a node that is mostly free and all evictable refuses puts.

Plain 16-byte values under 400-byte keys fill the record heap before the slots or the memory, and
are read in random order. Puts of 32 MiB, and of 1 byte under a 1,000-byte key, follow.
--control uses 40-byte keys, which fill the slots instead.
"""

import random

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(64)
c = node.client()
keys = [f"{i:0{40 if rig.CONTROL else 400}}" for i in range(1_100_000)]
rig.fill(c, keys, bytes(16))
random.Random(1).shuffle(keys)
for i in range(0, len(keys), 20000):
    c.get_many(keys[i : i + 20000])
before = c.stats()[0]
rig.say({name: before[name] for name in ("objects", "free_bytes", "kept_bytes", "leased_bytes")})
large = 0
for i in range(20):
    try:
        c.put(f"large/{i}", bytes(32 * MiB))
        c.remove(f"large/{i}")
    except lh.Full as error:
        large, message = large + 1, error
if large:
    rig.say(message)
small = rig.fill(c, (f"{i:01000}" for i in range(500)), b"x")
evicted = c.stats()[0]["evictions"] - before["evictions"]
rig.verdict(
    large + small != 0,
    f"{large} of 20 large puts and {small} of 500 one-byte puts were refused with nothing kept "
    f"or leased, and {evicted} objects were evicted",
)
