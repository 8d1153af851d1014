"""Eight processes each get_many the same 8,000 reads=1 keys, in their own order. They should take
turns, but some end in Unavailable. No fault. --control: the objects have reads=8.
"""

import collections
import random
import time

import leasehold as lh
from tests.bugs import rig

KEYS, READERS = [f"rollout/{i}" for i in range(8000)], 8


def reader(address, seed):
    client, keys = lh.Client(address), random.Random(seed).sample(KEYS, len(KEYS))
    client.contains_many(keys)
    rig.say("ready")
    input()
    got = client.get_many(keys, return_exceptions=True)
    kinds = collections.Counter(type(each).__name__ for each in got)
    rig.say(kinds["bytes"], kinds["Unavailable"])


def main():
    cluster = rig.Cluster(3, 128, **rig.FEW_THREADS)
    cluster.c.put_many(dict.fromkeys(KEYS, b"v"), reads=READERS if rig.CONTROL else 1)
    readers = [rig.role("reader", cluster.addresses, i) for i in range(READERS)]
    for each in readers:
        rig.ready(each)
    began = time.monotonic()
    for each in readers:
        rig.tell(each)
    got = [rig.hear(each, began + 45 - time.monotonic()) for each in readers]
    took = time.monotonic() - began
    return all(g and g.endswith(" 0") for g in got), f"values and errors after {took:.1f} s: {got}"


rig.run(main, {"reader": reader})
