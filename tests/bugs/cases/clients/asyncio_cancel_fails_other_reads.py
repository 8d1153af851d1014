"""One coroutine's cancelled get makes another's read of a live lease raise LeaseInvalid.

No fault. 16 coroutines read their own unexpired leases by TCP with `read_many`, while 16 others
on the same AsyncClient get under a short `asyncio.wait_for`. The control gives those a long
timeout.
"""

import asyncio
import collections
import random
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig

SIZE = 1 << 20
node = rig.Node(256, segment=None)
tally = collections.Counter()
errors = collections.Counter()


async def reader(c, key, end):
    buffer = bytearray(SIZE)
    with await c.lease(key) as lease:
        while time.time() < end:
            try:
                await c.read_many([lease], [buffer])
                tally["read"] += 1
            except lh.Error as error:
                if lease.remaining <= 0:
                    rig.setup_failed("a lease expired")
                tally["failed"] += 1
                errors[f"{type(error).__name__}: {error}"] += 1


async def impatient(c, key, end):
    while time.time() < end:
        try:
            await asyncio.wait_for(c.get(key), 20 if rig.CONTROL else random.uniform(0.001, 0.02))
        except asyncio.TimeoutError:
            tally["cancelled"] += 1


async def main():
    async with aio.AsyncClient(node.address, transport="tcp") as c:
        keys = [f"shard/{i}" for i in range(32)]
        await c.put_many({key: bytes(SIZE) for key in keys}, keep=True)
        end = time.time() + 6
        await asyncio.gather(
            *[reader(c, k, end) for k in keys[:16]], *[impatient(c, k, end) for k in keys[16:]]
        )


asyncio.run(main())
for text, count in errors.items():
    print(count, text)
if not rig.CONTROL and not tally["cancelled"]:
    rig.setup_failed("no get was cancelled")
rig.verdict(
    tally["failed"],
    f"{tally['failed']} of {tally['failed'] + tally['read']} reads of live leases failed, "
    f"beside {tally['cancelled']} cancelled gets",
)
