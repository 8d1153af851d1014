"""A publish that is cancelled as it begins leaves its claim, mark and slot, which are kept keys.
The next publish of that name then waits 2.5 s. --control cancels none.
"""

import asyncio
import contextlib
import time

import numpy as np

from leasehold import aio, weights
from tests.bugs import rig


async def main():
    client, state = rig.Node(128).client(), {"w": np.zeros(20 * rig.MiB, np.uint8)}
    for turn in range(200):
        task = asyncio.ensure_future(aio.call(weights.publish, client, "policy", state))
        await asyncio.sleep(0)
        time.sleep(turn * 2e-5)
        if not rig.CONTROL:
            task.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await task
        left = sorted({each.key.split("/")[1] for each in client.list("policy/").objects})
        if ".writing" in left and ".slots" in left:
            began = time.monotonic()
            weights.publish(client, "policy", state)
            return False, f"turn {turn} left {left}; the next took {time.monotonic() - began:.1f} s"
        weights.remove(client, "policy")
    return True, "none of 200 left its claim"


rig.run(lambda: asyncio.run(main()))
