"""An awaited `get_many` takes its buffers from a pool with one for each key, while another task
makes a blocking get of one of its `reads=1` keys, which suspends the batch.
Looks for `allocate` being called twice for a key.
--control gets a key that the awaited call does not want.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)
KEYS = list("abcd")


async def main():
    for key in [*KEYS, "other"]:
        await c.put(key, b"rollout", reads=1)
    pool, wrong = [bytearray(7) for _ in KEYS], []
    batch = asyncio.create_task(c.get_many(KEYS, allocate=lambda _: pool.pop()))
    while pool:
        await asyncio.sleep(0)
    c.client.get("other" if rig.CONTROL else "a")
    try:
        await batch
    except IndexError:
        wrong.append("the batch of 4 keys asked for a fifth buffer")
    return wrong


wrong = asyncio.run(main())
rig.verdict(wrong, f"{wrong}")
