"""A put under `aio.call` that was cancelled takes effect after the same client's later
`remove_prefix` (A8).

The network holds the put up. Its task is cancelled, and the client removes the prefix. The put
arrives a moment into that call. Once `remove_prefix` has returned, the key must be absent.
--control uses `remove` of the key.
"""

# marks: open

import asyncio
import contextlib
import threading

from leasehold import aio
from tests.bugs import rig

ROUNDS, MARK = 10, b"the cancelled value"
node = rig.Node(32)
proxy, arrives = rig.Proxy(node.address), threading.Event()
proxy.on_request = lambda data: MARK not in data or arrives.wait(5)


async def stays(client, prefix):
    key = f"{prefix}rollout"
    arrives.clear()
    put = asyncio.create_task(aio.call(client.client.put, key, MARK, keep=True))
    await asyncio.sleep(0.2)
    put.cancel()
    threading.Timer(0.05, arrives.set).start()
    await (client.remove(key) if rig.CONTROL else client.remove_prefix(prefix))
    with contextlib.suppress(asyncio.CancelledError):
        await put
        rig.missed_moment("the put was not cancelled")
    await asyncio.sleep(0.2)
    return await client.contains(key)


async def main():
    async with aio.AsyncClient(proxy.address, transport="tcp") as client:
        return sum([await stays(client, f"episode/{i}/") for i in range(ROUNDS)])


left = asyncio.run(main())
rig.verdict(left, f"{left} of {ROUNDS} cancelled puts were stored after the removal")
