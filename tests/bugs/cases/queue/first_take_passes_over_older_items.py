"""A take whose node has had no taker for 120 s never looks elsewhere if its own node can fill it.

Three nodes, no fault. 8 items are put on h1. 5 s later, 8 are put on h0, and a trainer there
takes 8: it gets the young ones.
--slow-trainer (4.5 minutes): it takes again every 125 s, with new items on h0 each time, and
never gets the old ones.
--control: a taker has called on h0 before, so that node is not cold.
"""

import sys
import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, threads=2)
near, far = (cluster.client_on(host).queue("job/rollouts") for host in (0, 1))
if rig.CONTROL:
    near.take()
far.put_many([b"old"] * 8)
began, passed_over = time.monotonic(), 0
for pause in (5, 125, 125) if "--slow-trainer" in sys.argv else (5,):
    time.sleep(pause)
    near.put_many([b"young"] * 8)
    with near.take(8, wait=5) as batch:
        rig.say(
            "took",
            set(batch.values),
            f"while the old items were {time.monotonic() - began:.0f} s old",
        )
        batch.done()
        if b"old" in batch.values:
            break
        passed_over += 1
rig.verdict(
    passed_over != 0, f"{passed_over} takes got items just put, and passed over the old ones"
)
