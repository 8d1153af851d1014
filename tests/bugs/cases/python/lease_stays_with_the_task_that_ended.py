"""A task has another take a `reads=1` lease for it, in each of asyncio's ways, and then gets the
object. Looks for a wait for that lease, and for a second read that counts.
--control takes the lease itself.
"""

import asyncio
import sys

import uvloop

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


async def blocking():
    return c.client.lease("key")


async def first_of(leases):
    return (await leases)[0]


async def waited():
    done, _ = await asyncio.wait([asyncio.create_task(c.lease("key"))])
    return done.pop().result()


async def in_a_group():
    if sys.version_info < (3, 11):
        return await waited()
    async with asyncio.TaskGroup() as group:
        task = group.create_task(c.lease("key"))
    return task.result()


async def entered():
    task = asyncio.create_task(c.lease("key"))
    while not task.done():
        await asyncio.sleep(0.01)
    return task.result().__enter__()


WAYS = {
    "task": lambda: asyncio.create_task(c.lease("key")),
    "blocking": lambda: asyncio.create_task(blocking()),
    "call": lambda: asyncio.create_task(aio.call(c.client.lease, "key")),
    "gather": lambda: first_of(asyncio.gather(c.lease("key"))),
    "shield": lambda: asyncio.shield(c.lease("key")),
    "wait_for": lambda: asyncio.wait_for(asyncio.create_task(c.lease("key")), 9),
    "nested": lambda: asyncio.shield(first_of(asyncio.gather(asyncio.wait_for(blocking(), 9)))),
    "wait": waited,
    "group": in_a_group,
    "with": entered,
}


async def is_right(way):
    await c.put("key", b"rollout", reads=1)
    lease = await (c.lease("key") if rig.CONTROL else way())
    lease.read()
    other = asyncio.create_task(c.get_many(["key"], return_exceptions=True))
    got = [*await c.get_many(["key"], return_exceptions=True), *await other]
    return {*got} == {b"rollout", None} and not lease.release()


async def main():
    return [name for name, way in WAYS.items() if not await asyncio.create_task(is_right(way))]


failed = asyncio.run(main()) + uvloop.run(main())
rig.verdict(failed, f"wrong with: {failed}")
