"""One plain put of under 16 MiB evicts everything that a 600 MiB node holds.

One client, default settings, no fault. In each round it fills the node with 64 KiB objects and
reads them in random order, puts twenty values of 20 MiB (which opens the zone for large values),
and then puts values of 4 to 16 MiB. After each put it reads what that put evicted.
--control leaves out the 20 MiB values, so that there is no zone.
"""

import random

from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

MEMORY = 600 * MiB
node = rig.Node(MEMORY // MiB)
c, rng, zeros = node.client(), random.Random(1), memoryview(bytes(20 * MiB))
puts, worst, flushes = 0, 0, 0
for turn in range(20):
    keys = [f"small/{turn}/{i}" for i in range(MEMORY // (64 * KiB))]
    rig.fill(c, keys, zeros[: 64 * KiB])
    rng.shuffle(keys)
    c.release_many([lease for lease in c.lease_many(keys) if lease])
    before = c.stats()[0]
    for size in [20 * MiB] * (0 if rig.CONTROL else 20) + [
        rng.randrange(4 * MiB, 16 * MiB) for _ in range(250)
    ]:
        puts += 1
        c.put(f"large/{puts}", zeros[:size])
        after = c.stats()[0]
        evicted = after["evicted_bytes"] - before["evicted_bytes"]
        worst = max(worst, evicted)
        if evicted > MEMORY // 4:
            flushes += 1
            rig.say(
                f"a put of {size / MiB:.1f} MiB, "
                f"with {before['free_bytes'] // MiB} MiB free, evicted "
                f"{evicted // MiB} MiB; "
                f"{after['objects']} of {before['objects'] + 1} objects are left"
            )
        before = after
rig.verdict(
    flushes != 0,
    f"{flushes} of {puts} puts evicted over a quarter of the node; "
    f"the worst evicted {worst // MiB} of 600 MiB",
)
