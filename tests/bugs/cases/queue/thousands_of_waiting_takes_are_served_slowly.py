"""With 3,000 takes waiting in one AsyncClient, ready items take seconds to reach them.

The time grows with the square: 0.5 s for 1,000 takes, and 36 s for 10,000, whose `wait` was 15 s.
--control makes the same takes, 30 at a time.
"""

import asyncio
import time

from leasehold import aio
from tests.bugs import rig

TAKERS = 3000


async def load(cluster):
    async with aio.AsyncClient(cluster.addresses, transport="tcp") as client:
        at_once = asyncio.Semaphore(30 if rig.CONTROL else TAKERS)

        async def take():
            async with at_once, await client.queue("q").take(1, wait=15) as batch:
                return sum(await batch.done())

        takes = asyncio.gather(*(take() for _ in range(TAKERS)))
        await asyncio.sleep(2)
        cluster.client().queue("q").put_many([b"x"] * TAKERS)
        began = time.monotonic()
        done, took = sum(await takes), time.monotonic() - began
    return took < 1.5, f"{done} ready items reached their takers in {took:.2f} s"


rig.run(lambda: asyncio.run(load(rig.Cluster(4, 64, **rig.FEW_THREADS))))
