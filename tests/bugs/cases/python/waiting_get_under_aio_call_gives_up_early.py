"""Three consumers each await `aio.call(tensors.get, c, key, wait=10)`, and three reads=1 values
pass through that key. Looks for a consumer missing long before its wait is over, so that a value is
left with nobody waiting. --control uses aio.consume.
"""

import asyncio
import time

from leasehold import aio, tensors
from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)
client, producer = node.client(), node.client()
run = aio.consume if rig.CONTROL else aio.call


async def consume():
    began = time.monotonic()
    return await run(tensors.get, client, "mail", wait=10), round(time.monotonic() - began, 1)


async def main():
    consumers = [asyncio.create_task(consume()) for _ in range(3)]
    for number in range(3):
        await asyncio.sleep(0.5)
        tensors.put(producer, "mail", {"number": number}, reads=1)
    return await asyncio.gather(*consumers)


got = asyncio.run(main())
rig.verdict(any(value is None and took < 9 for value, took in got), f"values and seconds: {got}")
