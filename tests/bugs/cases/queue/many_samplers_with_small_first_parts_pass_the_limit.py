"""Each of 48 samplers puts a prompt and then eight answers, under a limit of four such items. The
first sampler to get four answers in dies. A slow trainer needs batches of three. Looks for a queue
far over its limit, or a live sampler's item that is never finished.

--control: the prompt comes last.
"""

# marks: cores=2

import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

SAMPLERS, BATCH, ITEM = 48, 3, 2 * rig.MiB
LIMIT = 4 * ITEM
PARTS = [("prompt", b"2+2?")] + [(f"answer{n}", bytes(ITEM // 8)) for n in range(8)]
k = rig.Cluster(3, 256, suspect_after="1m", **rig.FEW_THREADS)
q, one_death = k.c.queue("groups", limit=LIMIT), threading.Semaphore(1)


def sample(name):
    for n, (part, value) in enumerate(reversed(PARTS) if rig.CONTROL else PARTS):
        if n == 5 and one_death.acquire(blocking=False):
            return
        q.put(value, item=name, part=part, parts=len(PARTS), wait=90)
        time.sleep(0.02)


left, most, end = SAMPLERS - 1, 0, time.monotonic() + 90
with ThreadPoolExecutor(SAMPLERS) as pool:
    pool.map(sample, map(str, range(SAMPLERS)))
    while left and time.monotonic() < end:
        count = min(BATCH, left)
        with q.take(count, at_least=count, wait=10) as batch:
            time.sleep(0.3)
            most = max(most, q.stats()["bytes"])
            left -= sum(batch.done()) if len(batch) == count else 0
rig.verdict(
    left > 0 or most > LIMIT + (len(k.nodes) + BATCH + 1) * ITEM,
    f"{most / LIMIT:.1f} times the limit, and {left} items were never finished",
)
