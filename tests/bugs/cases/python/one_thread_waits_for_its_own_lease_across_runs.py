"""A program with one thread, and nothing concurrent, leases a `reads=1` object to learn its size,
and then gets it. Either step may run a loop. Looks for a get that waits for the program's own
lease. --control makes both steps in one task.
"""

import asyncio
import itertools

import leasehold
from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)
loop = asyncio.new_event_loop()
WAYS = {
    "blocking": lambda name: getattr(c.client, name)("key"),
    "run_until_complete": lambda name: loop.run_until_complete(getattr(c, name)("key")),
}


async def both():
    with await c.lease("key"):
        await c.get("key")


failed = []
for first, second in itertools.product(WAYS, repeat=2):
    c.client.put("key", b"rollout", reads=1)
    try:
        if rig.CONTROL:
            loop.run_until_complete(both())
        else:
            with WAYS[first]("lease"):
                WAYS[second]("get")
    except leasehold.Unavailable:
        failed.append((first, second))
rig.verdict(failed, f"Unavailable with: {failed}")
