"""A save has items that were set aside. A trainer is already waiting in `take` when it is loaded.
Looks for such an item that is delivered to it. --control starts the trainer after the load.
"""

import threading
import time

from tests.bugs import rig

COUNT = 12000
c, target, folder = rig.Node(256).client(), rig.Node(256), rig.folder()
queue = c.queue("job/q", max_deliveries=1)
queue.put_many([rig.padded(f"{n}", 4 * rig.KiB) for n in range(COUNT // 2)])
for n in range(COUNT // 2):
    queue.put_many([b"a", b"b"], item=f"{n}", part=["a", "b"], parts=2)
while batch := queue.take(1000, wait=0.2):
    batch.hand_back(failed=True)
rig.until(lambda: queue.stats()["set_aside"] == COUNT, 5, "setting all aside")
c.save("job/", folder)
resumed, got, stop = target.client().queue("job/q", max_deliveries=1), [], threading.Event()


def train():
    while not stop.is_set():
        with resumed.take(256, wait=1) as batch:
            got.extend(zip(batch.names, batch.redelivered, strict=True))
            batch.done()


trainer = threading.Thread(target=train)
if not rig.CONTROL:
    trainer.start()
    time.sleep(0.3)
target.client().load(folder)
if rig.CONTROL:
    trainer.start()
time.sleep(1.5)
stop.set()
trainer.join()
whole, new = sum(not name for name, _ in got), sum(not again for _, again in got)
rig.verdict(
    bool(got), f"{len(got)} of {COUNT} were delivered ({whole} without parts), {new} as new"
)
