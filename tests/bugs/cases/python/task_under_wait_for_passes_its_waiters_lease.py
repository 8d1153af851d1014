"""A task holds a `reads=1` object. It has started a second, for whose end it waits with `wait_for`.
Looks for both having the object (Python 3.10 and 3.11). --control waits with `asyncio.wait`.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


async def worker(got):
    await asyncio.sleep(0.2)
    got.append(await c.get("key"))


async def main():
    await c.put("key", b"rollout", reads=1)
    task = asyncio.create_task(worker(got := []))
    lease = await c.lease("key")
    await (asyncio.wait([task], timeout=9) if rig.CONTROL else asyncio.wait_for(task, 9))
    return [*got, lease.read(), lease.release()]


got = asyncio.run(main())
rig.verdict(got != [b"rollout", b"rollout", False], f"the get, read and release gave {got}")
