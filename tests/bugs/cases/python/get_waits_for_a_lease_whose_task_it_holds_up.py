"""A task leases a `reads=1` object, and cannot go on until another task's get of it has ended.
Looks for that get waiting for the lease, and for the lease then giving the value a second time.
If the lease has been read, the get must not have the value. --control gets it in the same task.
"""

import asyncio
import sys

import uvloop

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=5)


async def first_of(results):
    return (await results)[0]


async def blocking():
    return c.client.get("key")


async def waited(get):
    done, _ = await asyncio.wait([asyncio.create_task(get)])
    return done.pop().result()


async def in_a_group(get):
    if sys.version_info < (3, 11):
        return await waited(get)
    async with asyncio.TaskGroup() as group:
        task = group.create_task(get)
    return task.result()


async def polled(get):
    task = asyncio.create_task(get)
    while not task.done():
        await asyncio.sleep(0.01)
    return task.result()


async def late(get):
    task = asyncio.create_task(get)
    await asyncio.sleep(0.1)
    return await task


async def called_back():
    loop = asyncio.get_running_loop()
    got = loop.create_future()

    def get():
        got.set_result(c.client.get_many(["key"], return_exceptions=True)[0])

    loop.call_soon(get)
    return await got


WAYS = {
    "gather": lambda: first_of(asyncio.gather(c.get("key"))),
    "nested": lambda: asyncio.shield(asyncio.wait_for(first_of(asyncio.gather(c.get("key"))), 9)),
    "wait": lambda: waited(c.get("key")),
    "group": lambda: in_a_group(c.get("key")),
    "late": lambda: late(c.get("key")),
    "call": lambda: asyncio.create_task(aio.call(c.client.get, "key")),
    "consume": lambda: asyncio.create_task(aio.consume(c.client.get, "key")),
    "blocking": lambda: polled(blocking()),
    "callback": called_back,
}


async def outcome(awaitable):
    try:
        return await awaitable
    except Exception as error:
        return type(error).__name__


async def is_right(way):
    await c.put("key", b"rollout", reads=1)
    with await c.lease("key") as lease:
        lease.read_into(bytearray(2))
        if rig.CONTROL:
            return await c.get("key") == b"rollout"
        got, into = await outcome(way()), bytearray(7)
        again = await outcome(aio.call(lease.read)), await outcome(c.read_many([lease], [into]))
    return (got, *again, any(into)) == (b"rollout", "LeaseInvalid", "LeaseInvalid", False)


async def one_of_many_has_it():
    await c.put("key", b"rollout", reads=1)
    with await c.lease("key"):
        got = await asyncio.gather(*(outcome(c.get("key")) for _ in range(20)))
    return (got.count(b"rollout"), got.count(None)) == (1, 19)


async def read_lease_stays():
    brief = aio.AsyncClient(c.client.transports()[0]["address"], timeout=0.5)
    await c.put("key", b"rollout", reads=1)
    with await brief.lease("key") as lease:
        lease.read()
        return await outcome(asyncio.gather(brief.get("key"))) == "Unavailable"


async def main():
    checks = {name: is_right(way) for name, way in WAYS.items()}
    checks |= {"read": read_lease_stays()} | ({} if rig.CONTROL else {"many": one_of_many_has_it()})
    return [name for name, check in checks.items() if not await check]


async def in_a_task():
    return await asyncio.create_task(main())


failed = asyncio.run(main()) or uvloop.run(in_a_task())
rig.verdict(failed, f"wrong with: {failed}")
