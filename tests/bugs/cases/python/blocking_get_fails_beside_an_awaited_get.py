"""Two tasks get one `reads=1` object, one by `await` and one with the blocking client. Looks for an
error, where one should have the value and the other a miss. --control awaits both.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=5)


async def blocking():
    if rig.CONTROL:
        return await c.get("key")
    rig.until(is_granted, 20, "the awaited get's grant")
    return c.client.get("key")


def is_granted():
    return c.client.stats()[0]["leased_bytes"] > 0


async def both():
    await c.put("key", b"rollout", reads=1)
    return await asyncio.gather(c.get("key"), blocking(), return_exceptions=True)


got = asyncio.run(both())
rig.verdict({*got} != {b"rollout", None}, f"they got {got}")
