"""A trainer waits for a straggler, while writers put large second parts in a queue with a reader.
The limit holds the trainer's batch. Looks for a queue that holds over five times its limit.
--control has a trainer that is busy instead.
"""

import contextlib
import threading
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

NODES, BATCH, ANSWER = 12, 32, 100_000
LIMIT = BATCH * ANSWER

cluster = rig.Cluster(NODES, 64, **rig.LEAN)
queue = cluster.c.queue("job/rollouts", readers=["train"], limit=LIMIT)
queue.reserve("long-episode", step=1)
names = [f"{number}" for number in range(500)]
queue.put_many([b"prompt"] * len(names), step=2, item=names, part="prompt", parts=2)
if not rig.CONTROL:
    train = {"reader": "train", "at_least": BATCH, "min_step": 1, "stale": "wait", "wait": 300}
    threading.Thread(target=queue.take, args=[BATCH], kwargs=train, daemon=True).start()


def answer(name):
    with contextlib.suppress(leasehold.Full):
        queue.put(bytes(ANSWER), step=2, item=name, part="answer", parts=2, wait=0.2)


with ThreadPoolExecutor(32) as pool:
    list(pool.map(answer, names))
held = queue.stats()["bytes"] / LIMIT
rig.verdict(held > 5, f"the queue holds {held:.1f} times its limit")
