"""A cancelled publish goes on, and commits after the same client's later remove or publish.

No fault. --control awaits the cancelled task before the later call.
"""

import asyncio
import time
from collections import Counter

import numpy as np

from leasehold import aio, weights
from tests.bugs import rig


async def main():
    client, state = rig.Node(128).client(), {"w": np.ones(20 * rig.MiB, np.uint8)}
    weights.publish(client, "policy", state, step=0)
    seen, until = Counter(), time.monotonic() + 20
    for turn in range(60):
        task = asyncio.ensure_future(aio.call(weights.publish, client, "policy", state, step=1))
        await asyncio.sleep(0)
        time.sleep(0.003 + turn * 1e-4)
        task.cancel()
        if rig.CONTROL:
            await asyncio.wait([task])
        if turn % 2:
            weights.publish(client, "policy", {"w": np.zeros(1)}, step=2)
        else:
            weights.remove(client, "policy")
        await asyncio.wait([task])
        got = weights.fetch(client, "policy")
        seen["publish" if turn % 2 else "remove", got and got.step] += 1
        if time.monotonic() > until:
            break
    return all(step != 1 for _, step in seen), f"(later call, step that stayed): {dict(seen)}"


rig.run(lambda: asyncio.run(main()))
