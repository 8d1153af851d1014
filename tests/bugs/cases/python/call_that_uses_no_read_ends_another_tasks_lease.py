"""A task holds a lease on a `reads=1` object. Another looks at the object's header with a blocking
`get_into` or at its size with `lease`, neither of which uses a read, or gets it. Looks for the live
lease then refusing to be read, and for a second reader. --control has the other ask `contains`.
"""

import asyncio

import leasehold
from leasehold import aio
from tests.bugs import rig

c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=2)
gotten, reads = [], []


def size(key):
    with c.client.lease(key) as lease:
        return lease.size


def get(key):
    gotten.append(c.client.get(key))


async def outcome(key, look):
    async def consume():
        with await c.lease(key) as lease:
            has_leased.set()
            await has_looked.wait()
            reads.append(lease.read())

    await c.put(key, b"header+rollout", reads=1)
    has_leased, has_looked = asyncio.Event(), asyncio.Event()
    task = asyncio.create_task(consume())
    await has_leased.wait()
    (c.client.contains if rig.CONTROL else look)(key)
    has_looked.set()
    try:
        await task
    except leasehold.LeaseInvalid:
        return "late"
    return "counted"


looks = {"header": lambda key: c.client.get_into(key, bytearray(6)), "size": size, "get": get}
got = [asyncio.run(outcome(*each)) for each in looks.items()]
expected = ["counted", "counted", "counted" if rig.CONTROL else "late"]
rig.verdict(
    got != expected or reads + gotten != [b"header+rollout"] * (3 if rig.CONTROL else 4),
    f"the leases read {reads}, and ended {got}; the get: {gotten}",
)
