"""No fault. While the timer evicts for a large put, each other put evicts at least one object,
however small the put and however large the object, and whatever is free.

Both copies are full: their oldest objects are small, and the rest have 1 MiB. One put of 64 MiB
comes, while two clients put 16-byte values. --control: those clients stop before the large put.
"""

import time

from tests.bugs import rig
from tests.bugs.rig import MiB

WRITER = """
import itertools, sys, leasehold
c = leasehold.Client(sys.argv[1])
print("ready", flush=True)
for n in itertools.count():
    c.put_many({f"note/{sys.argv[2]}/{(n * 500 + i) % 20000}": bytes(16) for i in range(500)})
"""
MEMORY, LARGE = 512, 64
cluster = rig.Cluster(2, MEMORY, **rig.FEW_THREADS)
c, losses = cluster.client(), []
for small in range(37_000, 49_000, 1000):  # So that they run out between two steps.
    c.remove_all()
    rig.fill(c, (f"old/{i}" for i in range(small)), bytes(1000))
    time.sleep(1)
    room = min(each["free_bytes"] for each in cluster.stats())
    keys = [f"rollout/{i}" for i in range(room // MiB - 4)]
    rig.fill(c, keys, bytes(MiB), batch=20)
    writers = [rig.python(WRITER, cluster.addresses, i, stdout=-1) for i in range(2)]
    [rig.ready(each) for each in writers]
    time.sleep(0.5)
    if not all(c.contains_many(keys)):
        rig.setup_failed("objects were evicted before the large put")
    if rig.CONTROL:
        [each.kill() for each in writers]
        time.sleep(0.2)
    c.put("large", bytes(LARGE * MiB))
    [(each.kill(), each.wait()) for each in writers]
    left = sum(c.contains_many(keys))
    free = [each["free_bytes"] // MiB for each in cluster.stats()]
    rig.say(f"{len(keys) - left} of {len(keys)} objects of 1 MiB are gone; MiB free: {free}")
    losses.append((max(free), len(keys) - left))
free, gone = max(losses)
rig.verdict(
    free > MEMORY // 8,
    f"after a put of {LARGE} MiB, a node that was full has {free} of {MEMORY} MiB free; "
    f"{gone} objects of 1 MiB are gone from both copies, where about 30 had to go",
)
