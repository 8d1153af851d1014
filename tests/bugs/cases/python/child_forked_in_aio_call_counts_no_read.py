"""A function under aio.call forks workers (a multiprocessing pool, or a DataLoader's). Their gets
return normally and never count, so the values are delivered again. --control: the same function
under asyncio.to_thread.
"""

# marks: cores=2

import asyncio
import multiprocessing
import time

from leasehold import aio
from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
c = cluster.client()
keys = [f"k/{i}" for i in range(400)]
c.put_many({k: bytes(1000) for k in keys}, reads=1)


def load(key):
    return c.get(key)


def epoch():
    pool = multiprocessing.get_context("fork").Pool(4)
    got = pool.map(load, keys)
    pool.close()
    pool.join()
    return sum(v is not None for v in got)


run = asyncio.to_thread if rig.CONTROL else aio.call
if asyncio.run(run(epoch)) != len(keys):
    rig.setup_failed("the first epoch missed keys")
time.sleep(1)
again = sum(v is not None for v in cluster.client().get_many(keys))
rig.verdict(again, f"{again} of {len(keys)} reads=1 values were delivered again")
