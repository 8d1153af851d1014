"""A node pauses between a read under aio.consume and its count, and only a later turn of the event
loop wakes it. The loop is blocked until the client's timeout. --control pauses nothing.
"""

import asyncio
import os
import signal
import threading
import time

from leasehold import aio, local
from tests.bugs import rig

TIMEOUT = 20
has_read = threading.Event()


def pause(value):
    if not rig.CONTROL:
        os.kill(node.pids[0], signal.SIGSTOP)
        os.waitid(os.P_PID, node.pids[0], os.WSTOPPED | os.WNOWAIT)
    has_read.set()
    return value


async def blocks():
    began = time.monotonic()
    read = asyncio.create_task(aio.consume(lambda: client.get_many(["key"], decode=pause)))
    try:
        assert await asyncio.to_thread(has_read.wait, 3 * TIMEOUT)
        early, _ = await asyncio.wait([read], timeout=0.5)  # A slower reader only hides the bug.
    finally:
        os.kill(node.pids[0], signal.SIGCONT)
    assert await read == [b"rollout"]
    assert not client.contains("key")
    return bool(early and not rig.CONTROL) or time.monotonic() - began > TIMEOUT * 0.9


with local.node("32MiB", threads=1) as node:
    client = aio.AsyncClient(node.addresses, transport="tcp", timeout=TIMEOUT).client
    client.put("key", b"rollout", reads=1)
    blocked = asyncio.run(blocks())
rig.verdict(blocked, "the loop was blocked, or the call returned before its read had counted")
