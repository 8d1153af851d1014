"""A task reads a `reads=1` object under a lease, and awaits another task's get of it. Looks for
that get having the value too.
"""

import asyncio

import leasehold
from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)


async def main():
    await c.put("key", b"rollout", reads=1)
    with await c.lease("key") as lease:
        lease.read()
        return (await asyncio.gather(c.get("key"), return_exceptions=True))[0]


got = asyncio.run(main())
rig.verdict(not isinstance(got, leasehold.Unavailable), f"the get gave {got!r}")
