"""A get_many of reads=1 objects times out under wait_for while the node stalls for 0.3 s, and its
client is closed in good order. The next reader is Unavailable. --control: it closes 1 s later.
"""

import asyncio
import contextlib
import threading

from leasehold import aio
from tests.bugs import rig

node = rig.Node(64)
keys = [f"rollout/{i}" for i in range(100)]
node.client().put_many(dict.fromkeys(keys, b"value"), reads=1)


async def give_up():
    async with aio.AsyncClient(node.address, transport="tcp") as client:
        await client.contains_many(keys)
        node.pause()
        threading.Timer(0.3, node.resume).start()
        with contextlib.suppress(asyncio.TimeoutError):
            await asyncio.wait_for(client.get_many(keys), 0.05)
        await asyncio.sleep(1 if rig.CONTROL else 0)
    await asyncio.sleep(1)


asyncio.run(give_up())
bad = [each for each in node.client().get_many(keys, return_exceptions=True) if each != b"value"]
rig.verdict(bad, f"the next reader lacks {len(bad)} of 100: {bad[:1]}")
