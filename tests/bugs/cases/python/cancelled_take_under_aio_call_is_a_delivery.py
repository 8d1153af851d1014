"""A take under `aio.call` that is cancelled counts as a delivery, and sets sound items aside.

The loop is busy for 20 ms before each cancellation. The queue has the default `max_deliveries`.
--control cancels `AsyncQueue.take` in the same way.
"""

import asyncio
import time

from leasehold import aio
from tests.bugs import rig


async def cancel_takes(client):
    blocking, awaited = client.client.queue("rollouts"), client.queue("rollouts")
    blocking.put(b"sound")
    for _ in range(10):
        take = awaited.take(wait=1) if rig.CONTROL else aio.call(blocking.take, wait=1)
        task = asyncio.ensure_future(take)
        await asyncio.sleep(0)
        time.sleep(0.02)
        task.cancel()
        await asyncio.wait([task])
        if not task.cancelled():
            rig.missed_moment("a take returned")
    batch = blocking.take(wait=1)
    return batch.redelivered, blocking.stats()["set_aside"]


def main():
    flags, aside = asyncio.run(cancel_takes(aio.AsyncClient(rig.Node(64).address)))
    return flags == [False], f"the next take has redelivered={flags}; {aside} of 1 is set aside"


rig.run(main)
