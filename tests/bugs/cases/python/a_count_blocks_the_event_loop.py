"""A node pauses between an awaited read of a reads=1 object and its count, and only another task of
the event loop wakes it. The loop is blocked until the client's timeout. It is tried for each way to
read, and with a cancellation, which must neither drop the value nor be lost. --control pauses
nothing.
"""

# marks: open

import asyncio
import os
import signal
import time

from leasehold import aio, local
from tests.bugs import rig

TIMEOUT = 20
paused = []
got = []


def pause(value):
    if not rig.CONTROL:
        os.kill(node.pids[0], signal.SIGSTOP)
        os.waitid(os.P_PID, node.pids[0], os.WSTOPPED | os.WNOWAIT)
    paused.append(True)
    return value


async def get():
    got.extend(await c.get_many(["key"], decode=pause))


async def call():
    got.append(await aio.call(lambda: pause(c.client.get("key"))))


async def failing_call():
    def read_and_fail():
        raise KeyError(pause(c.client.get("key")))

    try:
        await aio.call(read_and_fail)
    except KeyError as error:
        got.append(error.args[0])


async def lease():
    with await c.lease("key") as held:
        value = pause(await aio.call(held.read))
    got.append(value)


async def released_lease():
    held = await c.lease("key")
    value = pause(await aio.call(held.read))
    await c.release_many([held])
    got.append(value)


async def cancelled_get():
    await get()
    await asyncio.Event().wait()


async def blocks(way):
    began = time.monotonic()
    task = asyncio.create_task(way())
    try:
        while not paused and not task.done():
            await asyncio.sleep(0.01)
        for _ in range(20):
            await asyncio.sleep(0.01)
        blocked = time.monotonic() - began > TIMEOUT * 0.9
        assert blocked or rig.CONTROL or not got, "it returned before its read had counted"
        if way is cancelled_get:
            task.cancel()
            await asyncio.sleep(0.05)
    finally:
        os.kill(node.pids[0], signal.SIGCONT)
    await asyncio.wait([task])
    if blocked and not task.cancelled() and (error := task.exception()):
        assert error.reason == "read_unconfirmed", error
        got.append(error.value)
        assert got == [b"rollout"], way
        return True
    assert task.cancelled() if way is cancelled_get else task.result() is None
    assert got == [b"rollout"], way
    return blocked


with local.node("32MiB", threads=1) as node:
    c = aio.AsyncClient(node.addresses, transport="tcp", timeout=TIMEOUT)
    blocked = None
    for way in get, call, failing_call, lease, released_lease, cancelled_get:
        paused.clear()
        got.clear()
        c.client.put("key", b"rollout", reads=1)
        if asyncio.run(blocks(way)):
            blocked = way.__name__
            break
        assert not aio.AsyncClient(node.addresses).client.contains("key"), way
rig.verdict(blocked is not None, f"the loop was blocked by: {blocked}")
