"""A queue has eight items for each step, all put beforehand. One trainer takes eight at a time with
`stale="wait"` and `min_step` at its own step, so each batch should be that step's. Meanwhile nodes
join the cluster. Looks for items that are trained after their step. --control adds no node.
"""

# marks: open

import threading
import time

from tests.bugs import rig

STEPS, COUNT = 4000, 8

cluster = rig.Cluster(3, 64, **rig.FEW_THREADS)
queue = cluster.c.queue("q")
for step in range(STEPS):
    queue.put_many([b"episode"] * COUNT, item=[f"{step}-{n}" for n in range(COUNT)], step=step)


def grow():
    for _ in range(3):
        time.sleep(4) if rig.CONTROL else cluster.add()
        cluster.settles(20)


growing = threading.Thread(target=grow, daemon=True)
growing.start()
step, late = 0, []
while step < STEPS and growing.is_alive():
    with queue.take(COUNT, at_least=COUNT, min_step=step, stale="wait", wait=30) as batch:
        if len(batch) < COUNT:
            rig.setup_failed("a batch was short")
        late += [step - its for its in batch.steps if its < step]
        time.sleep(0.004)
        batch.done()
    step += 1
most = max(late, default=0)
rig.verdict(bool(late), f"in {step} steps, {len(late)} items were trained late, by up to {most}")
