"""A cancelled `AsyncClient.load(replace=True)` goes on, and removes or overwrites what the same
client puts after the cancellation (A8).

No fault. A rollback is cancelled part-way. The client at once puts new values, which are confirmed.
They must still be there when the load's task has ended.
--control awaits the cancelled task before the puts.
"""

# marks: open

import asyncio
import contextlib
import time
from collections import Counter

from leasehold import aio
from tests.bugs import rig

ROUNDS = 20
KEYS = [f"job/{i}" for i in range(20_000)]
NEW = dict.fromkeys(KEYS[::200], b"new")


async def one_round(client, folder, seconds):
    await client.load(folder, replace=True)
    load = asyncio.create_task(client.load(folder, replace=True))
    await asyncio.sleep(seconds)
    load.cancel()
    if rig.CONTROL:
        await asyncio.wait([load])
    await client.put_many(NEW, keep=True)
    with contextlib.suppress(asyncio.CancelledError):
        await load
    return rig.tally(client.client, NEW)


async def main():
    folder = rig.folder()
    async with aio.AsyncClient(rig.Node(128, **rig.FEW_THREADS).address) as client:
        await client.put_many(dict.fromkeys(KEYS, b"saved"), keep=True)
        await client.save("job/", folder)
        began = time.monotonic()
        await client.load(folder, replace=True)
        whole = time.monotonic() - began
        return [await one_round(client, folder, whole * i / ROUNDS) for i in range(ROUNDS)]


tallies = asyncio.run(main())
bad = sum(set(each) != {"right"} for each in tallies)
rig.verdict(bad, f"{bad} of {ROUNDS} rounds lost confirmed puts: {dict(sum(tallies, Counter()))}")
