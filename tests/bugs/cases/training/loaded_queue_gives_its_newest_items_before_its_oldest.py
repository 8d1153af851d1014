"""A backlog that was put over 12 s is saved, and loaded on a cluster. One trainer takes it all.
Looks for a take that passes over an item which was put more than a quarter and 1.5 s before the
oldest that it gets. --control takes the backlog with no load.
"""

import time

from tests.bugs import rig

cluster, folder = rig.Cluster(6, 64, suspect_after="1m", **rig.FEW_THREADS), rig.folder()
queue, put_at = cluster.c.queue("job/rollouts"), {}
for number in range(240):
    queue.put(number, step=number // 8)
    put_at[number] = time.monotonic()
    time.sleep(0.05)
cluster.c.save("job/", folder)
if not rig.CONTROL:
    cluster.c.load(folder, replace=True)
steps, unfair = [], 0
while batch := queue.take(8, wait=1):
    now = time.monotonic()
    oldest = max(now - put_at.pop(number) for number in batch)
    unfair += any(now - then > oldest * 1.25 + 1.5 for then in put_at.values())
    steps.append(min(batch.steps))
    batch.done()
    time.sleep(0.1)
rig.verdict(
    unfair or put_at, f"{unfair} of {len(steps)} takes passed over older items. Steps: {steps}"
)
