"""A node dies between an awaited read of a reads=1 object and its count, and only another task of
the event loop starts it again. No node can have the count, so the loop need not wait with it. Looks
for a get that fails, or has not counted. --control kills nothing.
"""

import asyncio
import time

import leasehold
from leasehold import aio
from tests.bugs import rig


def kill_once(value):
    if not struck and not rig.CONTROL:
        node.kill()
        time.sleep(0.1)
    struck.append(True)
    return value


async def get():
    return (await c.get_many(["key"], decode=kill_once))[0]


async def call():
    return await aio.call(lambda: kill_once(c.client.get("key")))


async def outcome_of(way):
    task = asyncio.create_task(way())
    while not struck:
        await asyncio.sleep(0.01)
    await asyncio.sleep(0.3)
    if not node.running:
        node.start(wait=False)
    try:
        return await task
    except leasehold.Unavailable as error:
        return error


node = rig.Node(32, **rig.LEAN)
c = aio.AsyncClient(node.address, transport="tcp", timeout=20)
outcomes = {}
for way in get, call:
    struck = []
    c.client.put("key", b"rollout", reads=1)
    outcomes[way.__name__] = asyncio.run(outcome_of(way)), c.client.contains("key")
rig.verdict(any(each != (b"rollout", False) for each in outcomes.values()), f"{outcomes}")
