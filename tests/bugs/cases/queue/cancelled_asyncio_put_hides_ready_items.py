"""Cancelling one asyncio put makes that client's takes miss a healthy node's items for 4 s.

Three nodes, no fault. A coroutine waits in a take. Another's put, which waits for a limit, is
cancelled by asyncio.wait_for. Then another process's items are put, and the takes (wait=0, then
wait=2) come back empty.
--control: the put ends by its own `wait`, and is not cancelled.
"""

import asyncio
import contextlib
import os
import time

import leasehold as lh
from leasehold.aio import AsyncClient
from tests.bugs import rig
from tests.bugs.rig import KiB

cluster = rig.Cluster(3, 128, threads=2)
filler = cluster.c.queue("job/results", limit=64 * KiB)
filler.put(bytes(64 * KiB))
address = next(s["address"] for s in cluster.c.stats() if s["queue_items"])
host = [node.address for node in cluster.nodes].index(address)
sampler = cluster.client_on(host).queue("job/prompts")


async def main():
    os.environ["LEASEHOLD_HOST"] = f"h{host}"
    client = AsyncClient(cluster.addresses)
    idle = asyncio.create_task(client.queue("job/commands").take(wait=60))
    await asyncio.sleep(0.5)
    results = client.queue("job/results", limit=64 * KiB)
    with contextlib.suppress(asyncio.TimeoutError, lh.Full):
        await asyncio.wait_for(
            results.put(b"result", wait=0.2 if rig.CONTROL else 30), 5 if rig.CONTROL else 0.2
        )
    await asyncio.sleep(0.05)
    sampler.put_many([b"prompt"] * 10)
    began, prompts, empty = time.monotonic(), client.queue("job/prompts"), 0
    for wait in (0, 2, 10):
        if await prompts.take(10, wait=wait):
            break
        empty += 1
        rig.say(
            f"take(wait={wait}) was empty, with",
            sampler.stats()["ready"],
            "ready and every node up",
        )
    idle.cancel()
    rig.verdict(
        empty != 0, f"{empty} empty takes; the items came after {time.monotonic() - began:.2f} s"
    )


asyncio.run(main())
