"""A put is cancelled while its node is paused and their connection is full. Another put of that
AsyncClient, which was waiting for room, loses its place. --control cancels nothing.
"""

import asyncio

import leasehold
from leasehold import aio
from tests.bugs import rig

LARGE = bytes(40 << 20)
node = rig.Node(64, segment=None)
c = leasehold.Client(node.address)


async def waiters(count: int) -> None:
    while c.stats()[0]["room_waiters"] != count:
        await asyncio.sleep(0.01)


async def main() -> bool:
    awaited = aio.AsyncClient(node.address, transport="shm")
    first = asyncio.create_task(awaited.put("first", LARGE, keep=True, wait=20))
    await waiters(1)
    later = asyncio.create_task(aio.call(c.put, "later", LARGE, keep=True, wait=20))
    await waiters(2)
    node.pause()
    puts = [asyncio.create_task(awaited.put("log", bytes(1 << 20))) for _ in range(16)]
    await asyncio.sleep(0.1)
    if not rig.CONTROL:
        for put in puts:
            put.cancel()
        await asyncio.wait(puts)
    node.resume()
    await asyncio.wait(puts)
    await asyncio.sleep(0.5)
    await waiters(2)
    c.remove("filler")
    done, _ = await asyncio.wait([first, later], return_when=asyncio.FIRST_COMPLETED)
    return first not in done


c.put("filler", LARGE, keep=True)
passed_over = asyncio.run(main())
rig.verdict(passed_over, f"the first put was served {'second' if passed_over else 'first'}")
