"""A node pauses between a read of a reads=1 object and its count. The reader gets its value all the
same and calls os._exit, so a crash of that node would have the object delivered again. It is tried
for each way to read on an event loop, and with Ctrl-C in a blocking get. --control pauses nothing.
"""

import asyncio
import multiprocessing
import os
import signal

import leasehold
from leasehold import aio, local
from tests.bugs import rig

PAUSE_SECONDS = 1  # A slower reader hides the bug, and cannot fail the case.
processes = multiprocessing.get_context("fork")


def pause(value):
    readers_end.send("has read")
    readers_end.recv()
    return value


async def get(c):
    return (await c.get_many(["key"], decode=pause))[0]


async def call(c):
    return await aio.call(lambda: pause(c.client.get("key")))


async def lease(c):
    with await c.lease("key") as held:
        return pause(await aio.call(held.read))


async def dropped_lease(c):
    held = await c.lease("key")
    return pause(await aio.call(held.read))


async def ctrl_c(c):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    values = None
    try:
        values = c.client.get_many(["key"], decode=pause)
        while True:
            os.sched_yield()
    except KeyboardInterrupt:
        return (values or c.client.get_many(["key"]))[0]


async def read_and_exit(way):
    c = aio.AsyncClient(node.addresses, transport="tcp", timeout=60)
    os._exit(await way(c) != b"rollout")


with local.node("32MiB", threads=1) as node:
    client = leasehold.Client(node.addresses)
    uncounted = []
    for way in get, call, lease, dropped_lease, ctrl_c:
        client.put("key", b"rollout", reads=1)
        our_end, readers_end = processes.Pipe()
        reader = processes.Process(target=lambda way=way: asyncio.run(read_and_exit(way)))
        reader.start()
        readers_end.close()
        our_end.recv()
        if not rig.CONTROL:
            os.kill(node.pids[0], signal.SIGSTOP)
            os.waitid(os.P_PID, node.pids[0], os.WSTOPPED | os.WNOWAIT)
        our_end.send("go on")
        if way is ctrl_c:
            reader.join(PAUSE_SECONDS / 4)
            os.kill(reader.pid, signal.SIGINT)
        reader.join(PAUSE_SECONDS)
        if not rig.CONTROL and reader.exitcode is not None:
            uncounted.append(way.__name__)
        os.kill(node.pids[0], signal.SIGCONT)
        reader.join()
        assert reader.exitcode == 0, way
        assert uncounted or not client.contains("key"), way
rig.verdict(bool(uncounted), f"these returned before their read had counted: {uncounted}")
