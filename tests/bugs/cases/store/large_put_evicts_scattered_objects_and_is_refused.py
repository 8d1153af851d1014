"""A value may have 2^20 pieces. Where tiny evictable objects lie between tiny kept ones, a put that
would need more evicts them all, and is then refused. --control: the evictable ones lie together.
"""

import leasehold as lh
from tests.bugs import rig

COUNT, SIZE = 2_400_000, 16
c = rig.Node(37, max_objects="4194304").client()
rig.fill(c, [f"k{i}" for i in range(COUNT)], bytes(SIZE), keep=True)
gone = range(COUNT // 2) if rig.CONTROL else range(0, COUNT, 2)
for first in range(0, len(gone), 20_000):
    c.remove_many([f"k{i}" for i in gone[first : first + 20_000]])
rig.fill(c, [f"p{i}" for i in gone], bytes(SIZE))
try:
    c.put("large", bytes(18 << 20))
    refused = False
except lh.Full:
    refused = True
evicted = c.stats()[0]["evictions"]
rig.verdict(
    refused and evicted > 0,
    f"a put of 18 MiB was {'refused' if refused else 'stored'}, and evicted {evicted} objects",
)
