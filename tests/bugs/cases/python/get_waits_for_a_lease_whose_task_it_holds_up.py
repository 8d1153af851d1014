"""A task leases a `reads=1` object, and cannot go on until another task's get of it has ended.
Looks for that get failing. --control gets it in the same task.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


async def blocking():
    return c.client.get("key")


async def outcome(get):
    await c.put("key", b"rollout", reads=1)
    with await c.lease("key"):
        if rig.CONTROL:
            return await get()
        return (await asyncio.gather(get(), return_exceptions=True))[0]


got = [asyncio.run(outcome(get)) for get in (lambda: c.get("key"), blocking)]
rig.verdict(got != [b"rollout"] * 2, f"they got {got}")
