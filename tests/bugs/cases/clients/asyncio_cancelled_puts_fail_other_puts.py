"""Cancelled asyncio puts make another coroutine's put end as Unavailable, in a whole cluster.

No fault, and the default timeout of 10 s. Four coroutines put shards of 48 MiB with no limit of
their own, while 64 others on the same AsyncClient put small values under a short
`asyncio.wait_for`. The control gives those a long timeout, so that none is cancelled.
"""

import asyncio
import collections
import random
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

cluster = rig.Cluster(3, 700, segment=None)
tally, errors = collections.Counter(), collections.Counter()
shard = bytes(48 << 20)


async def patient(c, key, end):
    while time.time() < end:
        try:
            await c.put(key, shard, keep=True)
            tally["stored"] += 1
        except lh.Error as error:
            tally["failed"] += 1
            errors[repr(error)] += 1


async def impatient(c, number, others):
    value = bytes(1 << 20 if number % 2 else 1000)
    while not others.done():
        try:
            await asyncio.wait_for(
                c.put(f"log/{number}", value), 20 if rig.CONTROL else random.uniform(0.001, 0.02)
            )
        except asyncio.TimeoutError:
            tally["cancelled"] += 1


async def main():
    async with aio.AsyncClient(cluster.addresses, transport="tcp") as c:
        shards = asyncio.gather(*[patient(c, f"shard/{i}", time.time() + 25) for i in range(4)])
        await asyncio.gather(shards, *[impatient(c, i, shards) for i in range(64)])


asyncio.run(main())
for text, count in errors.items():
    print(count, text)
rig.verdict(
    tally["failed"],
    f"{tally['failed']} of {tally['failed'] + tally['stored']} puts that nobody cancelled failed, "
    f"beside {tally['cancelled']} cancelled ones",
)
