"""A function under aio.call has a loop of its own, and awaits `aio.call(tensors.get, ...)` there.
Each such get of one `reads=1` key gives the value again. Nothing is cancelled.
--control awaits the same calls with no outer aio.call.
"""

import asyncio

from leasehold import aio, tensors
from tests.bugs import rig

client = rig.Node(64, segment=None).client()


async def poll():
    return [await aio.call(tensors.get, client, "rollout") for _ in range(3)]


tensors.put(client, "rollout", {"reward": 1}, reads=1)
got = asyncio.run(poll() if rig.CONTROL else aio.call(lambda: asyncio.run(poll())))
rig.verdict(got[1:] != [None, None], f"three gets of a reads=1 key gave {got}")
