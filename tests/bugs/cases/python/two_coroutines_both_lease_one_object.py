"""An AsyncClient takes each of its leases for the caller's own. So while one coroutine holds a
reads=1 object, another is given it too. --control gives each a client.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig


async def both(first, second):
    await first.put("key", b"rollout", reads=1)
    with await first.lease("key") as lease:
        other = asyncio.create_task(second.get("key"))
        await asyncio.wait([other], timeout=3)
        value = lease.read()
    return [value, await other]


address = rig.Node(32, **rig.LEAN).address
client = aio.AsyncClient(address)
got = asyncio.run(both(client, aio.AsyncClient(address) if rig.CONTROL else client))
rig.verdict(got != [b"rollout", None], f"the coroutines got {got}")
