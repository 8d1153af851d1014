"""Two functions under aio.call share a client. One has read a reads=1 object, and the other gets it
too before the first has been awaited. Looks for both awaits returning it. --control awaits them in
turn.
"""

import asyncio
import threading
import time

from leasehold import aio
from tests.bugs import rig

client = rig.Node(32, **rig.LEAN).client()
has_it = threading.Event()


def first():
    value = client.get("key")
    has_it.set()
    time.sleep(1.5)
    return value


def second():
    has_it.wait()
    return client.get("key")


async def both():
    calls = aio.call(first), aio.call(second)
    return [await call for call in calls] if rig.CONTROL else await asyncio.gather(*calls)


client.put("key", b"rollout", reads=1)
got = asyncio.run(both())
rig.verdict({*got} != {b"rollout", None}, f"the functions got {got}")
