"""Two functions under aio.call or aio.consume share a client. One holds a lease on a reads=1
object. The other does not wait for it, and is given the object too. So is a plain thread.
No fault. --control: both are plain threads.
"""

import asyncio
import time

from leasehold import aio
from tests.bugs import rig

client = rig.Node(16, **rig.LEAN).client()


def holder():
    with client.lease("key") as lease:
        value = lease.read()
        time.sleep(1)
    return value


def getter():
    time.sleep(0.3)
    return client.get("key")


async def both(first, second):
    client.put("key", b"rollout", reads=1)
    return await asyncio.gather(first(holder), second(getter))


thread = asyncio.to_thread
pairs = [(aio.call, aio.call), (aio.consume, aio.consume), (thread, aio.call), (aio.call, thread)]
twice = [
    (first.__name__, second.__name__)
    for first, second in ([(thread, thread)] if rig.CONTROL else pairs)
    if all(asyncio.run(both(first, second)))
]
rig.verdict(twice, f"delivered twice (holder, getter): {twice}")
