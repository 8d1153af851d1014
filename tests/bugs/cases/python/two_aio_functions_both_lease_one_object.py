"""Two functions under aio.call or aio.consume, or on a plain thread, share a client. One has read a
reads=1 object under a lease, and the other gets it. Looks for both returning it. No fault.
--control: both are plain threads.
"""

import asyncio
import time

from leasehold import LeaseInvalid, aio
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
    return await asyncio.gather(first(holder), second(getter), return_exceptions=True)


thread = asyncio.to_thread
pairs = [(aio.call, aio.call), (aio.consume, aio.consume), (thread, aio.call), (aio.call, thread)]
twice = [
    (first.__name__, second.__name__)
    for first, second in ([(thread, thread)] if rig.CONTROL else pairs)
    if [*map(type, asyncio.run(both(first, second)))] != [LeaseInvalid, bytes]
]
rig.verdict(twice, f"not delivered to the getter alone (holder, getter): {twice}")
