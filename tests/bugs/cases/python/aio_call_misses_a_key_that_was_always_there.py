"""The only reader gets a reads=1 value under aio.call. Before the function returns, the key is
overwritten and its head is drained. Looks for None at the `await`, though the key never ceased to
exist. --control: there is no drain.
"""

import asyncio

from leasehold import aio
from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
KEYS = [f"key/{i}" for i in range(30)]
reader = cluster.client()
cluster.c.put_many(dict.fromkeys(KEYS, b"old"), reads=1)


def read():
    values = reader.get_many(KEYS)
    cluster.c.put_many(dict.fromkeys(KEYS, b"new"), reads=1)
    if not rig.CONTROL:
        cluster.c.admin({"op": "drain", "node": cluster.nodes[0].address})
        cluster.until(lambda view: any(member["partitions"] == 0 for member in view["members"]))
    return values


misses = asyncio.run(aio.call(read)).count(None)
rig.verdict(misses, f"{misses} of {len(KEYS)} keys missed")
