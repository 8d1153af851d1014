"""A task awaits another that has ended already, and so has its lease on a `reads=1` object. It gets
the object, and has not touched the lease. Looks for a wait for it. --control enters its `with`.
"""

import asyncio
import contextlib

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


async def main():
    await c.put("key", b"rollout", reads=1)
    task, has_ended = asyncio.create_task(c.lease("key")), asyncio.Event()
    task.add_done_callback(lambda _: has_ended.set())
    await has_ended.wait()
    lease = await task
    with lease if rig.CONTROL else contextlib.nullcontext():
        return await c.get_many(["key"], return_exceptions=True)


got = asyncio.run(main())
rig.verdict(got != [b"rollout"], f"it got {got}")
