"""A node has held rollouts, and is now full of old 48 MiB shards. 60 new rollouts are put, and each
is read after the next put. Looks for misses while those shards stay. --control leaves out the first
rollouts, so that no shard is cut up and the node has no large zone.
"""

import random
import time

from tests.bugs import rig

c, draw = rig.Node(1024, **rig.FEW_THREADS).client(), random.Random(2)
if not rig.CONTROL:
    for i in range(8192):
        c.put(f"early/{i}", bytes(draw.randint(64 * rig.KiB, 256 * rig.KiB)))
    for i in draw.sample(range(8192), 8192):
        c.get(f"early/{i}")
for i in range(23):
    c.put(f"shard/{i}", bytes(48 * rig.MiB))
    c.get(f"shard/{i}")
time.sleep(2)
missed, COUNT = 0, 60
for i in range(COUNT + 1):
    c.put(f"rollout/{i}", bytes(rig.MiB))
    missed += i > 0 and c.get(f"rollout/{i - 1}") is None
left, old = (len(list(c.scan(prefix))) for prefix in ("rollout/", "shard/"))
rig.verdict(
    left <= COUNT,
    f"{missed} of {COUNT} were gone one put later; {left} are left, beside {old} older shards",
)
