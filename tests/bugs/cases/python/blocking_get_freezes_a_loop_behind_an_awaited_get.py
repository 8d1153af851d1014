"""Two tasks get one `reads=1` object, one by `await` and one with the blocking client. Nobody
takes a lease. Looks for a get that holds the loop for its `timeout`, and for both having the
object. --control awaits both.
"""

import asyncio
import itertools
import time

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=5)
WAYS = {
    "await": lambda: c.get("key"),
    "wait_for": lambda: asyncio.wait_for(c.get("key"), 30),
    "call": lambda: aio.call(c.client.get, "key"),
}


async def blocking(turns):
    for _ in range(turns):
        await asyncio.sleep(0)
    time.sleep(0.1)  # Some work.
    return await c.get("key") if rig.CONTROL else c.client.get("key")


async def both(way, turns):
    await c.put("key", b"rollout", reads=1)
    return await asyncio.gather(way(), blocking(turns), return_exceptions=True)


failed = {}
for (name, way), turns in itertools.product(WAYS.items(), range(2)):
    began = time.monotonic()
    got = asyncio.run(both(way, turns))
    if time.monotonic() - began > 4 or got.count(b"rollout") != 1:
        failed[name, turns] = got
rig.verdict(failed, str(failed))
