"""The network holds up a queue's put under `aio.call`. Its task is cancelled, and the same client
clears the queue. The put then arrives, and is turned back. Looks for the cancelled call to send it
again, so that the cleared queue has its item. --control lets it arrive half a second later.
"""

import asyncio
import contextlib
import threading

from leasehold import aio
from tests.bugs import rig

ROUNDS, MARK = 6, b"the cancelled value"
proxy, arrives = rig.Proxy(rig.Node(32).address), threading.Event()
proxy.on_request = lambda data: MARK not in data or arrives.wait(5)


async def stays(client, name, item):
    arrives.clear()
    put = asyncio.create_task(aio.call(client.client.queue(name).put, MARK, item=item))
    await asyncio.sleep(0.2)
    put.cancel()
    threading.Timer(0.5 if rig.CONTROL else 0.05, arrives.set).start()
    await client.queue(name).clear()
    with contextlib.suppress(asyncio.CancelledError):
        await put
        rig.missed_moment("the put was not cancelled")
    await asyncio.sleep(0.2)
    return (await client.queue(name).stats())["ready"]


async def main():
    async with aio.AsyncClient(proxy.address, transport="tcp") as client:
        await client.contains("anything")
        return sum([await stays(client, f"job/{n}", [None, "a"][n % 2]) for n in range(ROUNDS)])


left = asyncio.run(main())
rig.verdict(left, f"{left} of {ROUNDS} cancelled puts were stored after the clear")
