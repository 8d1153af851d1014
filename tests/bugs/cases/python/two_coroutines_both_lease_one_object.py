"""One coroutine holds a reads=1 object, and another of the same AsyncClient gets it. Looks for both
reads counting. --control gives each a client.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig


async def both(first, second):
    await first.put("key", b"rollout", reads=1)
    lease = await first.lease("key")
    got = await asyncio.create_task(second.get("key"))
    return [got, lease.read(), lease.release()]


address = rig.Node(32, **rig.LEAN).address
client = aio.AsyncClient(address)
got = asyncio.run(both(client, aio.AsyncClient(address) if rig.CONTROL else client))
rig.verdict(got != [b"rollout", b"rollout", False], f"the get, read and release gave {got}")
