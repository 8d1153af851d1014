"""A function under aio.call uploads keys in a loop of its own, a few at a time: `gather` and a
semaphore. It is cancelled, and the caller then puts those keys. Once one task has had its
CancelledError, the puts of all the others pass for cleaning up, and land on the later ones.
--control has no semaphore, so every put has begun by the cancellation.
--plain leaves out `return_exceptions`.
"""

import asyncio
import sys

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(256, segment=None).address)
KEYS, ROUNDS = [f"key/{i}" for i in range(200)], 20
OLD = bytes(256 * rig.KiB)


async def upload(begun):
    few = asyncio.Semaphore(len(KEYS) if rig.CONTROL else 8)

    async def one(key):
        async with few:
            asyncio.get_running_loop().call_soon(begun.append, key)
            await c.put(key, OLD)

    await asyncio.gather(*map(one, KEYS), return_exceptions="--plain" not in sys.argv)


async def once():
    begun = []
    task = asyncio.create_task(aio.call(lambda: asyncio.run(upload(begun))))
    while len(begun) < (len(KEYS) if rig.CONTROL else 20):
        await asyncio.sleep(0)
    task.cancel()
    c.client.put_many(dict.fromkeys(KEYS, b"later"))
    await asyncio.wait([task])
    return sum(each != b"later" for each in await c.get_many(KEYS))


replaced = [asyncio.run(once()) for _ in range(ROUNDS)]
rig.verdict(any(replaced), f"later puts replaced in each round: {replaced}")
