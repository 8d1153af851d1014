"""A task awaits another only after that has leased a `reads=1` object, or after it has ended.
Looks for its get waiting for that lease, and for a second read that counts.
--control takes the lease itself.
"""

import asyncio

import uvloop

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


async def after_its_lease():
    has_leased = asyncio.Event()

    async def lease():
        held = await c.lease("key")
        has_leased.set()
        await asyncio.sleep(0)
        return held

    task = asyncio.create_task(lease())
    await has_leased.wait()
    return await task


async def ended():
    task, has_ended = asyncio.create_task(c.lease("key")), asyncio.Event()
    task.add_done_callback(lambda _: has_ended.set())
    await has_ended.wait()
    return task


async def by_its_result():
    return (await ended()).result()


async def by_its_size():
    lease = await (await ended())
    assert lease.size > 0
    return lease


async def is_right(way):
    await c.put("key", b"rollout", reads=1)
    lease = await (c.lease("key") if rig.CONTROL else way())
    lease.read()
    other = asyncio.create_task(c.get_many(["key"], return_exceptions=True))
    got = [*await c.get_many(["key"], return_exceptions=True), *await other]
    return {*got} == {b"rollout", None} and not lease.release()


async def main():
    ways = after_its_lease, by_its_result, by_its_size
    return [way.__name__ for way in ways if not await asyncio.create_task(is_right(way))]


failed = asyncio.run(main()) + uvloop.run(main())
rig.verdict(failed, f"wrong with: {failed}")
