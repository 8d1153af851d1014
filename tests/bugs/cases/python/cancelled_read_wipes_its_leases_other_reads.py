"""A cancelled read under a lease also forgets what other calls have read under it, and handed over.
The value is then delivered again. --control: the calls that would be cancelled are left out.
"""

import asyncio
import time

from leasehold import aio
from tests.bugs import rig

cluster = rig.Cluster(2, 32, **rig.FEW_THREADS)
c = cluster.client()


async def cancel(call):
    task = asyncio.ensure_future(call)
    await asyncio.sleep(0)
    time.sleep(0.01)
    task.cancel()
    await asyncio.gather(task, return_exceptions=True)


async def main():
    for key in keys:
        with c.lease(key) as lease:
            await aio.call(lease.read_into, bytearray(500), 0)
            if not rig.CONTROL:
                await cancel(aio.call(lease.read_into, bytearray(500), 500))
            assert await aio.call(lease.read_into, bytearray(500), 500) == 500


keys = [f"k/{i}" for i in range(20)]
c.put_many({k: bytes(1000) for k in keys}, reads=1)
asyncio.run(main())
time.sleep(0.5)
again = sum(v is not None for v in cluster.client().get_many(keys))
rig.verdict(
    again, f"{again} of {len(keys)} reads=1 values, read whole and released, were delivered again"
)
