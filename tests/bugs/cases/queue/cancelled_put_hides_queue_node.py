"""Cancelling an asyncio put makes the same client shun a healthy node's queues for 4 s.

No fault. One task's puts are cancelled, as by asyncio.wait_for. Another task keeps a queue with
an "exact" limit full, and a third takes from a queue that always has an item ready. --control
lets the puts finish.
"""

import asyncio
import contextlib
import random
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

LIMIT, ITEM = 1 << 20, bytes(100 << 10)
cluster = rig.Cluster(5, 64, socket_dir="none", **rig.FEW_THREADS)


async def main():
    client = aio.AsyncClient(cluster.addresses, transport="tcp")
    limited = client.queue("limited", limit=LIMIT)
    stocked = client.queue("stocked", max_deliveries=60000)
    for _ in range(50):
        cluster.c.queue("stocked", limit=LIMIT).put(b"item")  # the limit keeps them on one node
    end, takes, empty = time.monotonic() + 8, 0, 0

    async def fill():
        while time.monotonic() < end:
            with contextlib.suppress(lh.Full):
                await limited.put(ITEM)

    async def take():
        nonlocal takes, empty
        while time.monotonic() < end:
            async with await stocked.take(
                1
            ) as batch:  # handed back, so 49 or more are always ready
                takes, empty = takes + 1, empty + (not batch)

    async def put():
        while time.monotonic() < end:
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(
                    client.put_many({f"k{i}": bytes(200_000) for i in range(5)}),
                    None if rig.CONTROL else random.uniform(1e-5, 2e-3),
                )
            await asyncio.sleep(0.005)

    await asyncio.gather(fill(), take(), put())
    return takes, empty, cluster.c.queue("limited").stats()["bytes"]


takes, empty, held = asyncio.run(main())
rig.verdict(
    empty or held > LIMIT,
    f"{empty} of {takes} takes were empty with 50 items ready; "
    f"the queue holds {held / LIMIT:.2f} times its limit",
)
