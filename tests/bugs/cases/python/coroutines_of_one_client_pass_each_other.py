"""Two tasks of one client each take a `reads=1` object, in every pair of ways, and hold it across
an `await`. Looks for both having it, and for a task that waits for its own lease.
--control runs the two in turn.
"""

import asyncio
import contextlib
import itertools

from leasehold import LeaseInvalid, aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=20)
WAYS = {
    "await": lambda: c.lease("key"),
    "wait_for": lambda: asyncio.wait_for(c.lease("key"), 30),
    "call": lambda: aio.call(c.client.lease, "key"),
    "consume": lambda: aio.consume(c.client.lease, "key"),
}


async def read(way):
    if (lease := await WAYS[way]()) is None:
        return None
    with contextlib.suppress(LeaseInvalid), lease:
        await asyncio.sleep(0.2)
        return lease.read()
    return None


async def main():
    twice = []
    for ways in itertools.product(WAYS, repeat=2):
        await c.put("key", b"rollout", reads=1)
        held, again = await WAYS[ways[0]](), await WAYS[ways[1]]()
        c.client.release_many([held, again, c.client.lease("key")])
        readers = map(read, ways)
        got = [await each for each in readers] if rig.CONTROL else await asyncio.gather(*readers)
        twice += [ways] if got.count(b"rollout") != 1 else []
    return twice


twice = asyncio.run(main())
rig.verdict(twice, f"not read exactly once with: {twice}")
