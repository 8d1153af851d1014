"""Two tasks each hold an unread lease on a `reads=2` object, and a third makes two blocking gets.
Also: a lease's task awaits a get's task, which another task began to await earlier.
Looks for a get that waits for a lease whose reader it holds up. --control: one lease, one waiter.
"""

import asyncio

import leasehold
from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


def get(key):
    return c.client.get_many([key], return_exceptions=True)[0]


async def two_leases():
    async def hold():
        with await c.lease("a"):
            held.release()
            await done.wait()

    await c.put("a", b"v", reads=2)
    done, held = asyncio.Event(), asyncio.Semaphore(0)
    tasks = [asyncio.create_task(hold()) for _ in range(1 if rig.CONTROL else 2)]
    for _ in tasks:
        await held.acquire()
    got = [get("a"), get("a")]
    done.set()
    await asyncio.gather(*tasks)
    return got


async def two_waiters():
    async def late():
        await has_leased.wait()
        return (await c.get_many(["b"], return_exceptions=True))[0]

    async def also():
        await task

    await c.put("b", b"v", reads=1)
    has_leased = asyncio.Event()
    task = asyncio.create_task(late())
    other = None if rig.CONTROL else asyncio.create_task(also())
    with await c.lease("b"):
        has_leased.set()
        return [await task], other


got = asyncio.run(two_leases()) + asyncio.run(two_waiters())[0]
rig.verdict(
    any(isinstance(each, leasehold.Error) for each in got), f"{[type(g).__name__ for g in got]}"
)
