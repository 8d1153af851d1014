"""A take with a higher `min_step` waits behind another on its node. Only the first one's `min_step`
is told to the other nodes, so their unfinished items stay, and keep their part of the `limit`.

Three nodes, no fault.
--control: it waits alone.
"""

# marks: open

import threading
import time

from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.FEW_THREADS)
q = k.client_on(0).queue("job/rollouts")
for name in map(str, range(60)):
    q.put(b"tokens", item=name, part="tokens", parts=2, step=1)
q.take()  # A node's first take asks all the others.
if not rig.CONTROL:
    threading.Thread(target=lambda: q.take(wait=60, min_step=1), daemon=True).start()
    rig.until(lambda: q.stats()["takers"], 5, "the first wait")
time.sleep(0.5)
k.client_on(0).queue("job/rollouts").take(wait=5, min_step=5)
left = q.stats()["unfinished"]
rig.verdict(left > 0, f"{left} of 60 unfinished items outlasted a 5 s wait with a higher min_step")
