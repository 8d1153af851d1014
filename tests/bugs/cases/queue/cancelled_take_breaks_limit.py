"""A cancelled asyncio take has its client avoid the nodes that had yet to answer. Its puts
then pass over the node that holds a queue's limit. --control cancels nothing.
"""

import asyncio
import contextlib
import time

import leasehold
from leasehold import aio
from tests.bugs import rig

LIMIT, ITEM = rig.MiB, bytes(100_000)
MOMENTS = 300
cluster = rig.Cluster(5, 32, **rig.LEAN)


async def main():
    client = aio.AsyncClient(cluster.addresses, transport="tcp")
    other, cancelled = client.queue("other"), 0
    # Their limits are on different nodes.
    stored = {client.queue(f"rollouts{i}", limit=LIMIT): 0 for i in range(10)}
    for moment in range(MOMENTS):
        began = time.monotonic()
        await other.take()
        now = time.monotonic()
        take, cancel_at = asyncio.create_task(other.take()), now + (now - began) * moment / MOMENTS
        while time.monotonic() < cancel_at:
            await asyncio.sleep(0)
        cancelled += not rig.CONTROL and take.cancel()
        with contextlib.suppress(asyncio.CancelledError):
            await take
        for queue in stored:
            with contextlib.suppress(leasehold.Full):
                while True:
                    await queue.put(ITEM)
                    stored[queue] += len(ITEM)
    most = max(stored.values())
    rig.verdict(most > LIMIT, f"{most / LIMIT:.2f} times the limit, after {cancelled} cancels")


asyncio.run(main())
