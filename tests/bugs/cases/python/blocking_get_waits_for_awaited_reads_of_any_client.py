"""A task's awaited call has been granted a `reads=1` object when another task blocks the loop with
a get of it, by the same client or another. Looks for an error, and for any value that does not
reach exactly one of them. --control awaits both.
"""

import asyncio
import itertools

from leasehold import aio
from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)
c, other = (aio.AsyncClient(node.address, timeout=3) for _ in range(2))
KEYS = ["key", "second"]


async def leased():
    leases = await c.lease_many(iter(KEYS))
    values = [each and each.read() for each in leases]
    return [v if v and each.release() else None for v, each in zip(values, leases, strict=True)]


async def got_into():
    buffers = [bytearray(len(value)) for _ in KEYS]
    sizes = await c.get_many_into(KEYS, buffers)
    return [size and buffer for size, buffer in zip(sizes, buffers, strict=True)]


WAYS = {
    "get": lambda: asyncio.gather(*map(c.get, KEYS)),
    "get_many": lambda: c.get_many(iter(KEYS), wait=0.1),
    "get_many_into": got_into,
    "lease_many": leased,
}


async def blocking(client):
    if rig.CONTROL:
        return await client.get("key")
    rig.until(lambda: c.client.stats()[0]["leased_bytes"] > 0, 20, "the awaited call's grant")
    return client.client.get("key")


async def is_right(way, client):
    await c.put_many(dict.fromkeys(KEYS, value), reads=1)
    rig.until(lambda: c.client.stats()[0]["leased_bytes"] == 0, 20, "the end of earlier leases")
    awaited, got = await asyncio.gather(way(), blocking(client), return_exceptions=True)
    return isinstance(awaited, list) and [*awaited, got] in (
        [None, value, value],
        [value, value, None],
    )


failed = []
for name, client, size in itertools.product(WAYS, (c, other), (7, 100_000)):
    value = b"r" * size
    if not asyncio.run(is_right(WAYS[name], client)):
        failed.append((name, client is c, size))
        break
rig.verdict(failed, f"wrong with: {failed}")
