"""A task is cancelled just as it leaves `async with batch`. Its hand-back is never made, and the
client renews the leases for as long as anything refers to the ended task.

One node, no fault. In each round, workers hold an item each, and are cancelled once, as they leave.
--control: they are cancelled inside the block.
"""

# marks: open

import asyncio

from leasehold.aio import AsyncClient
from tests.bugs import rig

ROUNDS, WORKERS, TTL = 100, 20, 2
ITEMS = ROUNDS * WORKERS
node = rig.Node(64, lease_ttl=f"{TTL}s")


async def run_and_cancel_workers(q):
    inside, leave = asyncio.Semaphore(0), asyncio.Event()

    async def work():
        async with await q.take(wait=10):
            inside.release()
            await leave.wait()

    tasks = [asyncio.create_task(work()) for _ in range(WORKERS)]
    for _ in tasks:
        await inside.acquire()
    if not rig.CONTROL:
        leave.set()
        await asyncio.sleep(0)
    for task in reversed(tasks):
        task.cancel()
    await asyncio.wait(tasks)
    return tasks


async def main():
    q, other = (AsyncClient(node.address).queue("job/q", max_deliveries=1000) for _ in range(2))
    await q.put_many([b"item"] * ITEMS)
    ended = [task for _ in range(ROUNDS) for task in await run_and_cancel_workers(q)]
    held = ITEMS - len(await other.take(ITEMS, at_least=ITEMS, wait=5 * TTL))
    rig.verdict(held > 0, f"{held} of {len(ended)} ended tasks still hold an item after five TTLs")


asyncio.run(main())
