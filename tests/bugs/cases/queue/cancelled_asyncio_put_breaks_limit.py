"""Cancelling one asyncio put makes the client's other puts shun the limit's node, and fill a second
one.

Three nodes, no fault, limit=1 MiB ("exact"). The queue is full, and four coroutines wait to put.
One more put is cancelled by asyncio.wait_for, three times in 2 s. Nobody takes anything.
--control: nothing is cancelled.
"""

import asyncio
import contextlib

from leasehold.aio import AsyncClient
from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

cluster = rig.Cluster(3, 128, threads=2)


async def main():
    queue = AsyncClient(cluster.addresses).queue("job/rollouts", limit=MiB)

    async def write():
        while True:
            await queue.put(bytes(64 * KiB), wait=60)

    writers = [asyncio.create_task(write()) for _ in range(4)]
    await asyncio.sleep(2)
    if (await queue.stats())["bytes"] != MiB:
        rig.setup_failed("the queue did not stop at its limit")
    for _ in range(3):
        if not rig.CONTROL:
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(queue.put(bytes(64 * KiB), wait=60), 0.2)
        await asyncio.sleep(0.5)
    held = (await queue.stats())["bytes"]
    for writer in writers:
        writer.cancel()
    rig.verdict(held > MiB, f"the queue holds {held / MiB:.2f} MiB, with a limit of 1 MiB")


asyncio.run(main())
