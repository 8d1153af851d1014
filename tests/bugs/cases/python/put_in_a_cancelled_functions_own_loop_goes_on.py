"""A function under aio.call awaits a put in an event loop of its own. Cancelling the function does
not stop that put, which lands on a later one. --control makes the put by the blocking client.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(64, segment=None).address)
OLD = bytes(30 * rig.MiB)


def put():
    if rig.CONTROL:
        return c.client.put("key", OLD, wait=20)
    return asyncio.run(c.put("key", OLD, wait=20))


async def main():
    await c.put("filler", bytes(40 * rig.MiB), keep=True)
    task = asyncio.create_task(aio.call(put))
    while (await c.stats())[0]["room_waiters"] == 0:
        await asyncio.sleep(0.01)
    task.cancel()
    await c.put("key", b"later")
    await c.remove("filler")
    await asyncio.wait([task])
    return await c.get("key") != b"later"


replaced = asyncio.run(main())
rig.verdict(replaced, f"the later put {'was replaced' if replaced else 'stayed'}")
