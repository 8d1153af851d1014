"""A lease that is given back unread while the *other* copy restarts still uses up `reads`.

Three nodes, two copies. reads=1 objects are leased from nodes that stay up throughout. A third
node stops cleanly, the leases are released unread, and it starts again on its segment. Nobody
ever reads the objects. After a few TTLs, plain puts turn the memory over.
--control releases the leases just before the stop. --kill uses SIGKILL, and --pause stops the
node for 3 s instead.
"""

import sys
import time

from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(3, 32, lease_ttl="6s")
c, restarted = cluster.client(), cluster.nodes[2]
keys = [f"rollout/{i}" for i in range(300)]
c.put_many(dict.fromkeys(keys, bytes(10000)), reads=1)
leases = dict(zip(keys, c.lease_many(keys), strict=False))
for key in [key for key in keys if leases[key].node == restarted.address]:
    leases.pop(key).release_unread()
time.sleep(0.5)


def give_back():
    for lease in leases.values():
        if lease.remaining <= 0:
            rig.setup_failed("a lease expired")
        lease.release_unread()
    time.sleep(0.3)


if rig.CONTROL:
    give_back()
pause = "--pause" in sys.argv
if pause:
    restarted.pause()
    time.sleep(3)
else:
    restarted.kill() if "--kill" in sys.argv else restarted.stop()
if not rig.CONTROL:
    give_back()
restarted.resume() if pause else restarted.start()
cluster.settle()
time.sleep(20)
stats = c.stats()
rig.say(
    "kept bytes:",
    [s["kept_bytes"] for s in stats],
    "expired leases:",
    [s["expired_leases"] for s in stats],
)
for i in range(300):
    c.put(f"other/{i}", bytes(MiB))
lost = sum(not there for there in c.contains_many(list(leases)))
rig.verdict(
    lost != 0,
    f"{lost} of {len(leases)} reads=1 objects that nobody read were evicted from every copy",
)
