"""A function under aio.consume puts and consumes batches in a loop of its own. Its awaited put is
`Full` of the values that it has already read.
--control makes the puts by the blocking client, in the same loop.
"""

import asyncio

import leasehold
from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(64, segment=None).address)


async def steps():
    for step in range(4):
        batch = {f"{step}/{i}": bytes(rig.MiB) for i in range(40)}
        try:
            if rig.CONTROL:
                c.client.put_many(batch, reads=1, wait=1)
            else:
                await c.put_many(batch, reads=1, wait=1)
        except leasehold.Full:
            return step
        await c.get_many([*batch])
    return None


step = asyncio.run(aio.consume(lambda: asyncio.run(steps())))
rig.verdict(step is not None, f"the step whose put was Full: {step}")
