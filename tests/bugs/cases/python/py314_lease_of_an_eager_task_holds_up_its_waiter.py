"""Under `asyncio.eager_task_factory`, a task that takes a blocking lease on a `reads=1` object has
ended before it is awaited. Looks for its waiter's get failing behind that lease, and for both reads
counting. --control uses ordinary tasks.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


async def lease():
    return c.client.lease("key")


async def gathered():
    return (await asyncio.gather(lease()))[0]


WAYS = {
    "task": lambda: asyncio.create_task(lease()),
    "shield": lambda: asyncio.shield(lease()),
    "gather": gathered,
}


async def is_right(way):
    await c.put("key", b"rollout", reads=1)
    held = await way()
    got = await c.get_many(["key"], return_exceptions=True)
    return [*got, held.read(), held.release()] == [b"rollout", b"rollout", False]


async def main():
    if not rig.CONTROL:
        asyncio.get_running_loop().set_task_factory(asyncio.eager_task_factory)
    return [name for name, way in WAYS.items() if not await is_right(way)]


failed = asyncio.run(main())
rig.verdict(failed, f"wrong with: {failed}")
