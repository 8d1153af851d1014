"""A publish is cancelled while its node stalls for 0.3 s. Looks for the keys that it leaves.
--control has no stall.
"""

import asyncio
import contextlib
import threading

import numpy as np

from leasehold import aio, weights
from tests.bugs import rig

node = rig.Node(64, **rig.LEAN)
client = node.client()
has_begun, is_cancelled = threading.Event(), threading.Event()


def tensors():
    yield "first", np.zeros(100)
    has_begun.set()
    is_cancelled.wait()
    yield "second", np.zeros(100)


async def cancel_a_publish():
    task = asyncio.create_task(aio.call(weights.publish, client, "policy", tensors()))
    await asyncio.to_thread(has_begun.wait)
    if not rig.CONTROL:
        node.pause()
    task.cancel()
    is_cancelled.set()
    await asyncio.wait([task], timeout=0.3)
    node.resume()
    with contextlib.suppress(asyncio.CancelledError):
        await task


asyncio.run(cancel_a_publish())
left = {each.key.split("/")[1] for each in client.scan("policy/")} & {".writing", ".slots"}
rig.verdict(left, f"it left {sorted(left)}")
