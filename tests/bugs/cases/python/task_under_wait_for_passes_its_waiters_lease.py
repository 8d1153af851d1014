"""A task holds a `reads=1` object. It has started a second, for whose end it waits with `wait_for`.
Looks for both having the object (Python 3.10 and 3.11). --control waits with `asyncio.wait`.
"""

import asyncio
import contextlib

import leasehold
from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


async def worker(got):
    await asyncio.sleep(0.2)
    with contextlib.suppress(leasehold.Unavailable):
        got.append(await c.get("key"))


async def main():
    await c.put("key", b"rollout", reads=1)
    task = asyncio.create_task(worker(got := []))
    with await c.lease("key") as lease:
        await (asyncio.wait([task], timeout=9) if rig.CONTROL else asyncio.wait_for(task, 9))
        return [*got, lease.read()]


got = asyncio.run(main())
rig.verdict(got.count(b"rollout") > 1, str(got))
