"""The manual says that a release does not make aio.call count f's reads early.
Client.release(token) does.
--control: lease.release().
"""

import asyncio
import contextlib

from leasehold import aio
from tests.bugs import rig

cluster = rig.Cluster(2, 32, **rig.FEW_THREADS)
c = cluster.client()
keys = [f"k/{i}" for i in range(20)]
c.put_many({k: bytes(1000) for k in keys}, reads=1)
c.put("other", b"x")


def f():
    values, lease = c.get_many(keys), c.lease("other")
    lease.release() if rig.CONTROL else c.release(lease.token)
    return values, c.get("never", wait=10)


with contextlib.suppress(asyncio.TimeoutError):
    asyncio.run(asyncio.wait_for(aio.call(f), 0.5))
lost = len(keys) - sum(c.contains_many(keys))
rig.verdict(lost, f"{lost} of {len(keys)} values reached nobody, and are gone")
