"""A cancelled read of a range still counts, unless the range joins the object's start (K8).

Under a lease on a `reads=1` object, a reader awaits the body, from byte 64 on, and is cancelled. It
then reads only the 64 bytes of the header, and releases. The object must stay for the next reader.
The second half of the objects get a `read_many` that raises in the place of the cancellation.
--control reads the header first.
"""

# marks: open

import asyncio
import contextlib
import time

import leasehold
from leasehold import aio
from tests.bugs import rig

HEADER, SIZE, EACH = 64, 100_000, 10


async def cancelled(client, lease):
    task = asyncio.create_task(client.read_many([lease], [bytearray(SIZE)], [HEADER]))
    await asyncio.sleep(0)
    time.sleep(0.02)  # The loop is busy.
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task
        rig.missed_moment("the read was not cancelled")


async def raised(client, lease):
    with await client.lease("other") as ended:
        pass
    with contextlib.suppress(leasehold.LeaseInvalid):
        await client.read_many([lease, ended], [bytearray(SIZE), bytearray(1)], [HEADER, 0])
        rig.setup_failed("the batch did not raise")


async def is_lost(client, key, read_body):
    await client.put(key, bytes(SIZE), reads=1)
    with await client.lease(key) as lease:
        if rig.CONTROL:
            lease.read_into(bytearray(HEADER))
        await read_body(client, lease)
        lease.read_into(bytearray(HEADER))
    return await client.get(key) is None


async def main():
    async with aio.AsyncClient(rig.Node(32).address) as client:
        await client.put("other", b"x")
        return [
            sum([await is_lost(client, f"{way.__name__}/{i}", way) for i in range(EACH)])
            for way in (cancelled, raised)
        ]


lost = asyncio.run(main())
rig.verdict(any(lost), f"of {EACH} each, {lost[0]} were lost to a cancel, {lost[1]} to an error")
