"""`get_many(keys, wait=60)` gives None for its keys within a second.

No fault: 4,000 coroutines of one AsyncClient each wait for 10 keys, which are put 3 s later.
--control has 200.
"""

import asyncio
import time

from leasehold import aio
from tests.bugs import rig

WAITERS, KEYS = 200 if rig.CONTROL else 4000, 10


async def load(addresses, name):
    batches = [[f"{name}/{i}/{j}" for j in range(KEYS)] for i in range(WAITERS)]
    async with aio.AsyncClient(addresses, transport="tcp") as c:
        began = time.monotonic()

        async def wait(keys):
            values = await c.get_many(keys, wait=60)
            return values.count(None), time.monotonic() - began

        waits = asyncio.gather(*map(wait, batches))
        await asyncio.sleep(3)
        await c.put_many({key: b"value" for keys in batches for key in keys}, keep=True)
        return [round(took, 2) for misses, took in await waits if misses]


def main():
    addresses = rig.Node(256).address
    early = [took for name in "abc" for took in asyncio.run(load(addresses, name))]
    return not early, f"{len(early)} calls with wait=60 gave None, after {early[:8]} s"


rig.run(main)
