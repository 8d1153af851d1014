"""A task awaits three others, which each lease a reads=1 object and end. It uses `as_completed`,
and then `wait` in a loop. Looks for its gets waiting for the leases that it now holds.
--control awaits them with `gather`.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig

node = rig.Node(16, **rig.LEAN)
client = aio.AsyncClient(node.address, timeout=2)


async def lease(key, seconds):
    held = await client.lease(key)
    await asyncio.sleep(seconds)
    return held


async def as_completed(tasks):
    return [await each for each in asyncio.as_completed(tasks)]


async def wait(tasks):
    pending = tasks
    while pending:
        _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
    return [task.result() for task in tasks]


async def count_refused(collect):
    keys = [f"{collect.__name__}/{i}" for i in range(3)]
    await client.put_many(dict.fromkeys(keys, b"rollout"), reads=1)
    tasks = [asyncio.create_task(lease(key, 0.2 * (i + 1))) for i, key in enumerate(keys)]
    leases = await (asyncio.gather(*tasks) if rig.CONTROL else collect(tasks))
    got = rig.tally_results(await client.get_many(keys, return_exceptions=True))
    rig.allow_only(got, "ok", "Unavailable")
    for each in leases:
        each.release()
    return got["Unavailable"]


refused = {way.__name__: asyncio.run(count_refused(way)) for way in (as_completed, wait)}
rig.verdict(any(refused.values()), f"of 3 gets, these waited for their own leases: {refused}")
