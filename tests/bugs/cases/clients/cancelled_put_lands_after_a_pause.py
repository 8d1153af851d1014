"""A cancelled put "stops at once", yet lands on top of a later put that was confirmed.

The node is paused for 0.3 s. Meanwhile 32 puts time out under asyncio.wait_for, and each key is put
again with a value of 2 MiB, which is confirmed. Every key must then hold the second value.
--control lets the first puts finish.
"""

import asyncio
import contextlib

from leasehold import aio
from tests.bugs import rig

KEYS, OLD, NEW = [f"k{i}" for i in range(32)], b"o" * (512 << 10), b"n" * (2 << 20)


async def twice(client, key):
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(client.put(key, OLD, keep=True), 10 if rig.CONTROL else 0.05)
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
