"""A node pauses between an awaited read of a reads=1 object and its count, and the program gives up
on the read meanwhile. The read counts, and nobody has the value. It is tried for each way to give
up. --control pauses nothing.
"""

import asyncio
import contextlib
import os
import signal
import threading

import leasehold
from leasehold import aio, local
from tests.bugs import rig

PATIENCE, PAUSE = 0.5, 1.5
timers = []
got = []


def get():
    def pause(value):
        if not rig.CONTROL:
            rig.pause(node.pids[0])
            timers.append(threading.Timer(PAUSE, os.kill, (node.pids[0], signal.SIGCONT)))
            timers[-1].start()
        return value

    return c.get_many(["key"], decode=pause)


async def patient_get():
    got.extend(await asyncio.wait_for(get(), 60))


async def nested_wait_for():
    await asyncio.wait_for(patient_get(), PATIENCE)


async def cancel_what_is_pending():
    task = asyncio.create_task(get())
    await asyncio.wait([task], timeout=PATIENCE)
    if not task.cancel():
        got.extend(task.result())


def drops_the_value(way):
    got.clear()
    c.client.put("key", b"rollout", reads=1)
    with contextlib.suppress(asyncio.TimeoutError):
        asyncio.run(way())
    for timer in timers:
        timer.join()
    with leasehold.Client(node.addresses) as other:
        return got != [b"rollout"] and other.get("key") != b"rollout"


with local.node("32MiB", threads=1) as node:
    c = aio.AsyncClient(node.addresses, transport="tcp", timeout=20)
    ways = nested_wait_for, cancel_what_is_pending
    dropped = [way.__name__ for way in ways if drops_the_value(way)]
rig.verdict(bool(dropped), f"the value was dropped by: {dropped}")
