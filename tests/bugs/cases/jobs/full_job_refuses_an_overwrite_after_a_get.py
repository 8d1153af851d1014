"""Each client of a full job overwrites a 64-byte kept key of its own and reads it back, again and
again. Looks for a put that is Full. --control does not read.
"""

# marks: open, cores=2

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

cluster, keys = rig.Cluster(3, 32, **rig.LEAN), [f"job/beat{n}" for n in range(8)]
cluster.c.create_job("job/", limit=rig.MiB)
cluster.c.put_many(dict.fromkeys(keys, bytes(64)), keep=True)
if not rig.fill(cluster.c, (f"job/{n}" for n in range(40_000)), b"x", keep=True):
    rig.setup_failed("the job is not full")
refused, end = threading.Event(), time.monotonic() + (10 if rig.CONTROL else 40)


def beat(key):
    client, stored = cluster.client(), 0
    while not refused.is_set() and time.monotonic() < end:
        try:
            client.put(key, bytes(64), keep=True)
            stored += 1
        except leasehold.Full as error:
            rig.say(error)
            refused.set()
        if not rig.CONTROL:
            client.get(key)
    return stored


stored = sum(ThreadPoolExecutor(len(keys)).map(beat, keys))
rig.verdict(refused.is_set(), f"a put was Full: {refused.is_set()}; {stored} were stored")
