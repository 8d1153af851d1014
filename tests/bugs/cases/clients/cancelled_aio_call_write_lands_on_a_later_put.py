"""A write under `aio.call` is cancelled, and still lands on a put that the same client began later.

No fault. `task.cancel()` on `aio.call(tensors.put, ...)` or `aio.call(client.remove, ...)`, then
`await client.put(key, NEW)`. --control awaits the cancelled task first.
"""

import asyncio
import collections
import contextlib

import numpy as np

from leasehold import aio, tensors
from tests.bugs import rig

OLD, NEW = np.zeros(50_000, np.float32), b"new"


async def twice(c, key, kind):
    await c.put(key, b"first", keep=True)
    if kind == "put":
        task = asyncio.create_task(aio.call(tensors.put, c.client, key, OLD, keep=True))
    else:
        task = asyncio.create_task(aio.call(c.client.remove, key))
    await asyncio.sleep(0)
    task.cancel()
    if rig.CONTROL:
        with contextlib.suppress(asyncio.CancelledError):
            await task
    await c.put(key, NEW, keep=True)
    with contextlib.suppress(asyncio.CancelledError):
        await task
    return await c.get(key) != NEW


async def load(node):
    lost = collections.Counter()
    async with aio.AsyncClient(node.address, transport="tcp") as c:
        for kind in ("put", "remove"):
            for _ in range(100):
                pairs = [twice(c, f"k{i}", kind) for i in range(8)]
                lost[kind] += sum(await asyncio.gather(*pairs))
    return not lost.total(), f"of 800 puts each, undone by a cancelled write: {dict(lost)}"


rig.run(lambda: asyncio.run(load(rig.Node(256, segment=None))))
