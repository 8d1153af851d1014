"""Cancels 3,000 puts under `wait_for`, with another call after each. Looks for CPU time far above
that of the same calls after all the cancellations, which is what --control does twice.
"""

import asyncio
import time

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address)


async def cpu_seconds(in_turn):
    puts = [asyncio.create_task(asyncio.wait_for(c.put(f"{i}", b"v"), 60)) for i in range(3000)]
    await asyncio.sleep(0)
    await asyncio.sleep(0)
    began = time.thread_time()
    for put in [] if in_turn else puts:
        put.cancel()
    for put in puts:
        if in_turn:
            put.cancel()
        c.client.contains("key")
    await asyncio.wait(puts)
    return time.thread_time() - began


apart, in_turn = (asyncio.run(cpu_seconds(each)) for each in (False, not rig.CONTROL))
rig.verdict(in_turn > 5 * apart + 1, f"{in_turn:.1f} s against {apart:.1f} s")
