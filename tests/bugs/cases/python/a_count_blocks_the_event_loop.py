"""A node pauses between an awaited read of a reads=1 object and its count, and only a later turn of
the event loop wakes it. The loop is blocked until the client's timeout. It is tried for each way to
read. --control pauses nothing.
"""

import asyncio
import os
import signal
import time

from leasehold import aio, local
from tests.bugs import rig

TIMEOUT = 20


def pause(value):
    if not rig.CONTROL:
        os.kill(node.pids[0], signal.SIGSTOP)
        os.waitid(os.P_PID, node.pids[0], os.WSTOPPED | os.WNOWAIT)
    return value


async def get():
    return (await c.get_many(["key"], decode=pause))[0]


async def call():
    return await aio.call(lambda: pause(c.client.get("key")))


async def lease():
    with await c.lease("key") as held:
        return pause(await aio.call(held.read))


async def dropped_lease():
    held = await c.lease("key")
    return pause(await aio.call(held.read))


async def blocks(way):
    began = time.monotonic()
    try:
        assert await way() == b"rollout"
        await asyncio.sleep(0)
    finally:
        os.kill(node.pids[0], signal.SIGCONT)
    return time.monotonic() - began > TIMEOUT * 0.9


with local.node("32MiB", threads=1) as node:
    c = aio.AsyncClient(node.addresses, transport="tcp", timeout=TIMEOUT)
    blocked = None
    for way in get, call, lease, dropped_lease:
        c.client.put("key", b"rollout", reads=1)
        if asyncio.run(blocks(way)):
            blocked = way.__name__
            break
        assert not aio.AsyncClient(node.addresses).client.contains("key"), way
rig.verdict(blocked is not None, f"the loop was blocked by: {blocked}")
