"""A put that is cancelled after it was admitted keeps its part of the limit for 10 s, so an empty
queue is Full.

One node, no fault, limit=8 MiB. An asyncio put of 6 MiB is cancelled as it begins. The queue is
cleared, and a new put is refused.
--control: the first put is awaited.
"""

import asyncio
import contextlib
import time

import leasehold as lh
from leasehold.aio import AsyncClient
from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(128, threads=2)


async def main():
    queue, value, refused = (
        AsyncClient(node.address).queue("job/rollouts", limit=8 * MiB),
        bytes(6 * MiB),
        0.0,
    )
    await queue.stats()
    for delay in (0, 0.0005, 0.001, 0.002):
        putting = asyncio.create_task(queue.put(value))
        await asyncio.sleep(0)
        time.sleep(delay)
        if not rig.CONTROL:
            putting.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await putting
        await asyncio.sleep(0.3)
        await queue.clear()
        began = time.monotonic()
        try:
            await queue.put(value)
        except lh.Full as error:
            rig.say(error)
            await queue.put(value, wait=20)
            refused = time.monotonic() - began
            break
        await queue.clear()
    rig.verdict(refused, f"an empty queue refused puts for {refused:.1f} s")


asyncio.run(main())
