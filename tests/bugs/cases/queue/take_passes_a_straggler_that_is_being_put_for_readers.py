"""In a queue with readers, an item is reserved at the trainer's `min_step`, and one of a much later
step is ready. The trainer takes one with `stale="wait"`, and the sampler puts the straggler a
moment later. No fault is injected. Looks for takes that give the later item.
--control: the queue has no readers.
"""

# marks: open

import random
import threading
import time

from tests.bugs import rig

READERS = None if rig.CONTROL else ["eval", "reference", "reward", "train"]
AS_TRAINER = {"stale": "wait", "wait": 5, "reader": None if rig.CONTROL else "train"}
LATER = 10**6

cluster = rig.Cluster(3, 256, **rig.FEW_THREADS)
trainer, sampler = (cluster.client().queue("q", readers=READERS) for _ in range(2))
sampler.put(b"short", item="short", step=LATER)
step, passed, end = 0, 0, time.monotonic() + 40
while time.monotonic() < end and passed < 10:
    step += 1
    sampler.reserve(name := f"long-{step}", step=step)
    put = threading.Timer(random.uniform(0, 0.003), sampler.put, [b"long"], {"item": name})
    put.start()
    batch = trainer.take(min_step=step, **AS_TRAINER)
    put.join()
    batch.done()
    if batch.steps == [LATER]:
        passed += 1
        trainer.take(min_step=step, **AS_TRAINER).done()
        sampler.put(b"short", item=f"short-{step}", step=LATER)
rig.verdict(passed > 0, f"{passed} of {step} takes passed over a reservation at their min_step")
