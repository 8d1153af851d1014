"""A cancelled asyncio put lands on the client's next put of the key, if the cancellation comes just
after its task was woken for nothing (A8).

The program has one core. A task makes a quick call and then a put, which the network holds up for
20 ms. The task is cancelled, and the same client puts the key again. That value must stay.
--control lets the loop turn once between the cancellation and the second put.
"""

# marks: open

import asyncio
import os
import threading
import time

from leasehold import aio
from tests.bugs import rig

SECONDS, OLD = 12, b"the cancelled value"
proxy, arrives = rig.Proxy(rig.Node(32, **rig.FEW_THREADS).address), threading.Event()


def delay(data):
    if OLD in data:
        arrives.wait(0.02)


async def is_replaced(client, turns):
    has_begun = False

    async def writer():
        nonlocal has_begun
        await client.remove_many([])
        has_begun = True
        await client.put("key", OLD)

    arrives.clear()
    task = asyncio.create_task(writer())
    while not has_begun:
        time.sleep(0.001)  # The loop is busy.
        await asyncio.sleep(0)
    for _ in range(turns):
        await asyncio.sleep(0)
    time.sleep(0.001)
    task.cancel()
    if rig.CONTROL:
        await asyncio.sleep(0)
    client.client.put("key", b"new")
    arrives.set()
    await asyncio.wait([task])
    await asyncio.sleep(0.002)
    return await client.get("key") != b"new"


async def main():
    end, rounds = time.monotonic() + SECONDS, []
    async with aio.AsyncClient(proxy.address, transport="tcp") as client:
        while time.monotonic() < end and sum(rounds) < 10:
            rounds.append(await is_replaced(client, len(rounds) % 3))
    return not any(rounds), f"{sum(rounds)} of {len(rounds)} confirmed puts were replaced"


proxy.on_request = delay
os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
rig.run(lambda: asyncio.run(main()))
