"""`wait_for(gather(puts))` times out, and the keys are put again: cancelled puts land on those.

The node is paused for 0.3 s. The caller has had its TimeoutError before it puts again. But gather
raises as soon as one put has stopped, and a put is fenced off only once it has stopped itself.
--control waits for all of them, by return_exceptions=True.
"""

import asyncio
import contextlib

from leasehold import aio
from tests.bugs import rig

KEYS = [f"k{i}" for i in range(32)]
OLD, NEW = b"o" * (512 << 10), b"n" * (2 << 20)


async def load(node):
    lost = 0
    async with aio.AsyncClient(node.address, transport="tcp") as client:
        for _ in range(20):
            await asyncio.gather(*(client.put(k, v) for k in KEYS for v in (OLD, NEW)))
            node.pause()
            asyncio.get_running_loop().call_later(0.3, node.resume)
            puts = [client.put(key, OLD, keep=True) for key in KEYS]
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(asyncio.gather(*puts, return_exceptions=rig.CONTROL), 0.05)
            await asyncio.gather(*(client.put(key, NEW, keep=True) for key in KEYS))
            await asyncio.sleep(0.1)
            lost += sum(value != NEW for value in await client.get_many(KEYS))
    return not lost, f"{lost} of {20 * len(KEYS)} confirmed puts were replaced by a cancelled one"


rig.run(lambda: asyncio.run(load(rig.Node(512, segment=None))))
