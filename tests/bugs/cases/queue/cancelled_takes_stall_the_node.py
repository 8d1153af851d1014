"""Each cancelled take scans every held item under the queues' one lock, so cancelling many stalls
the node.

Three nodes, no fault. Trainers hold 100,000 items of h0. 2,000 coroutines wait there for more,
and are cancelled, as at a sampler's shutdown. Another client meanwhile puts and gets plain keys.
--control: no items are held.
"""

# marks: cores=2

import asyncio
import os
import threading
import time

import leasehold as lh
from leasehold.aio import AsyncClient
from tests.bugs import rig

HELD, TAKERS = 100_000, 2000
cluster = rig.Cluster(3, 128, threads=2)
queue, held = cluster.client_on(0).queue("job/rollouts"), []
for _ in range(0 if rig.CONTROL else HELD // 1000):
    queue.put_many([b"rollout"] * 1000)
    held.append(queue.take(1000, at_least=1000, wait=5))
slowest, errors, stop, epoch = [0.0], [], threading.Event(), cluster.view()["epoch"]


client = cluster.client_on(1)


def bystander():
    number = 0
    while not stop.is_set():
        began, number = time.monotonic(), number + 1
        try:
            client.put(f"plain/{number % 64}", b"value")
            client.get(f"plain/{number % 64}")
        except lh.Error as error:
            errors.append(error)
        slowest[0] = max(slowest[0], time.monotonic() - began)
        time.sleep(0.005)


async def main():
    os.environ["LEASEHOLD_HOST"] = "h0"
    waiting = AsyncClient(cluster.addresses).queue("job/rollouts")
    takes = [asyncio.create_task(waiting.take(wait=60)) for _ in range(TAKERS)]
    await asyncio.sleep(2)
    thread = threading.Thread(target=bystander)
    thread.start()
    for take in takes:
        take.cancel()
    await asyncio.gather(*takes, return_exceptions=True)
    await asyncio.sleep(15)
    stop.set()
    thread.join()
    view = cluster.view()
    rig.say(
        "map edits:",
        view["epoch"] - epoch,
        "; members up:",
        [member["up"] for member in view["members"]],
        "; errors:",
        errors[:1],
    )
    again = len(cluster.client_on(1).queue("job/rollouts").take(HELD, wait=1))
    rig.verdict(
        slowest[0] >= 1 or errors or again,
        f"a plain put and get took up to {slowest[0]:.2f} s; {len(errors)} failed; "
        f"{again} held items went to a second taker",
    )


asyncio.run(main())
