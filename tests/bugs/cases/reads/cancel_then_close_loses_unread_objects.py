"""A get that is cancelled just before its client closes leaves leases behind, and the unread
objects are evicted.

`async with AsyncClient(...)` is left because `wait_for(get_many(...))` has timed out, on a node
that is paused for 50 ms. With --no-pause there is no fault at all, and it is a race that a few
gets in a hundred lose. Then the leases expire, samplers fill the node, and the reads=1 objects
that nobody has read are counted. The control waits 0.3 s between the cancellation and the close.
"""

import asyncio
import random
import sys
import threading
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

PAUSE = "--no-pause" not in sys.argv
ROUNDS, BATCH, VALUE = (10, 64, bytes(27_000)) if PAUSE else (40, 4000, bytes(1000))
node = rig.Node(256, lease_ttl="2s", max_objects="1000000", segment=None)
c = lh.Client(node.address)


async def give_up(keys, transport):
    async with aio.AsyncClient(node.address, transport=transport) as a:
        await a.contains("warm")
        if PAUSE:
            node.pause()
            threading.Timer(0.05, node.resume).start()
        try:
            await asyncio.wait_for(
                a.get_many(keys), 0.02 if PAUSE else random.uniform(0.0001, 0.002)
            )
            return []
        except asyncio.TimeoutError:
            if rig.CONTROL:
                await asyncio.sleep(0.3)
            return keys


unread = []
for number in range(ROUNDS):
    keys = [f"rollout/{number}/{i}" for i in range(BATCH)]
    c.put_many(dict.fromkeys(keys, VALUE), reads=1)
    unread.append(asyncio.run(give_up(keys, "tcp" if number % 2 else "shm")))
if not any(unread):
    rig.setup_failed("no get was cancelled")
time.sleep(4)
for number in range(1000):
    results = c.put_many(
        {f"later/{number}/{i}": VALUE for i in range(BATCH)}, reads=1, return_exceptions=True
    )
    if all(isinstance(each, lh.Full) for each in results):
        break
lost = [c.contains_many(keys).count(False) for keys in unread if keys]
print("lost by each, by shm and TCP in turn:", lost)
rig.verdict(
    sum(lost),
    f"{sum(lost)} unread reads=1 objects were lost, "
    f"by {sum(map(bool, lost))} of {len(lost)} cancelled gets",
)
