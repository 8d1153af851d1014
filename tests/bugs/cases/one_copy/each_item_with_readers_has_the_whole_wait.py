"""The nodes are full. Twenty unnamed items are put in one call, with a wait of 1 s, in a queue with
readers, one copy and a limit. Looks for a call that outlasts its wait and timeout together.
--control gives the items names.
"""

import time

from tests.bugs import rig

WAIT, TIMEOUT, COUNT = 1, 5, 20

cluster = rig.Cluster(3, 32, **rig.LEAN)
for size in (rig.MiB, 50_000):
    values = [bytes(size)] * 200
    cluster.c.put_many_under("job/fill/", values, keep=True, copies=1, return_exceptions=True)
client = cluster.client(timeout=TIMEOUT)
queue = client.queue("job/rollouts", readers=["train"], copies=1, limit=1 << 30)
names = [f"{n}" for n in range(COUNT)] if rig.CONTROL else None
began = time.monotonic()
results = queue.put_many([bytes(rig.MiB)] * COUNT, item=names, wait=WAIT, return_exceptions=True)
took, kinds = time.monotonic() - began, {type(each).__name__ for each in results}
rig.verdict(took > WAIT + TIMEOUT, f"it gave {kinds} after {took:.1f} s")
