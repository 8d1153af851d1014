"""A task with an unread lease on a `reads=1` object awaits another, which asks for a lease and
reads it. The first is released just as threads of the same client get the key. Looks for a
second reader, or none. --control releases it before they begin.
"""

import asyncio
import contextlib
import threading
import time

from leasehold import LeaseInvalid, aio
from tests.bugs import rig

OBJECTS = 300
c = aio.AsyncClient(rig.Node(32, **rig.LEAN).address, timeout=30)


async def readers(key, delay):
    got, go = [], threading.Event()

    def get():
        go.wait()
        if value := c.client.get(key):
            got.append(value)

    async def read():
        with contextlib.suppress(LeaseInvalid):
            await read_as_they_get()

    async def read_as_they_get():
        with await c.lease(key) as lease:
            value = lease.read()
            if rig.CONTROL:
                first.release()
                await asyncio.sleep(0.002)
            go.set()
            time.sleep(delay)
            first.release()
            await asyncio.sleep(0.002)
        got.append(value)

    await c.put(key, b"rollout", reads=1)
    first = await c.lease(key)
    threads = [threading.Thread(target=get, daemon=True) for _ in range(4)]
    for each in threads:
        each.start()
    await asyncio.gather(read())
    for each in threads:
        each.join()
    return len(got)


async def main():
    return [await readers(str(i), i % 10 * 3e-5) for i in range(OBJECTS)]


wrong = [count for count in asyncio.run(main()) if count != 1]
rig.verdict(wrong, f"{len(wrong)} of {OBJECTS} objects had other numbers of readers: {set(wrong)}")
