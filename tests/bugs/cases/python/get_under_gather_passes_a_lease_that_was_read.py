"""A task reads a `reads=1` object under a lease, and awaits another task's get of it. Looks for
both reads counting.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


async def main():
    await c.put("key", b"rollout", reads=1)
    lease = await c.lease("key")
    lease.read()
    return [*await asyncio.gather(c.get("key"), return_exceptions=True), lease.release()]


got = asyncio.run(main())
rig.verdict(got != [b"rollout", False], f"the get and the release gave {got}")
