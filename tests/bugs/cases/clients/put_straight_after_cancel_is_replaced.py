"""`task.cancel()` and then a put of the same key: the cancelled put lands on the confirmed one.

As cancelled_put_lands_after_a_pause, but the caller does not await the cancelled task first.
--control awaits it.
"""

import asyncio
import contextlib

from leasehold import aio
from tests.bugs import rig

KEYS, OLD, NEW = [f"k{i}" for i in range(8)], b"o" * (1100 << 10), b"n" * 100


async def twice(client, key):
    task = asyncio.create_task(client.put(key, OLD, keep=True))
    await asyncio.sleep(0.05)
    task.cancel()
    if rig.CONTROL:
        with contextlib.suppress(asyncio.CancelledError):
            await task
    await client.put(key, NEW, keep=True)


async def load(node):
    lost = 0
    async with aio.AsyncClient(node.address, transport="tcp") as client:
        for _ in range(20):
            await asyncio.gather(*(client.put(k, v) for k in KEYS for v in (OLD, NEW)))
            node.pause()
            asyncio.get_running_loop().call_later(0.3, node.resume)
            await asyncio.gather(*(twice(client, key) for key in KEYS))
            await asyncio.sleep(0.1)
            lost += sum(value != NEW for value in await client.get_many(KEYS))
    return not lost, f"{lost} of {20 * len(KEYS)} confirmed puts were replaced by a cancelled one"


rig.run(lambda: asyncio.run(load(rig.Node(512, segment=None))))
