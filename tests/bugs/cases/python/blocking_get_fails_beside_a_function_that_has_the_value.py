"""A function under `aio.call` has read a `reads=1` object when another task blocks the loop with a
get of it. Looks for an error, where one of them should miss. --control awaits it.
"""

import asyncio
import threading

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)
has_read = threading.Event()


def function():
    value = c.client.get("key")
    has_read.set()
    return value


async def blocking():
    has_read.wait()
    return await c.get("key") if rig.CONTROL else c.client.get("key")


async def both():
    await c.put("key", b"rollout", reads=1)
    return await asyncio.gather(aio.call(function), blocking(), return_exceptions=True)


got = asyncio.run(both())
rig.verdict({*got} != {b"rollout", None}, f"they got {got}")
