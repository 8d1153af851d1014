"""A function under `aio.consume` collects `reads=1` values in a list. Its uncounted reads fill
the free room of near-full nodes, and the producer's put of the key that it waits for is `Full`.

No fault. It takes any other small put now and then, here a status key. --control has none.
"""

import asyncio
import time

import leasehold
from leasehold import aio
from tests.bugs import rig

COUNT, SIZE, WAIT = 200, rig.MiB, 8


def produce(addresses):
    with leasehold.Client(addresses) as c:
        for i in range(COUNT):
            try:
                c.put(f"rollout/{i}", bytes(SIZE), reads=1, wait=WAIT)
            except leasehold.Full:
                return rig.say(f"put {i} was Full after {WAIT} s")
    rig.say("all were put")


def beat(addresses):
    with leasehold.Client(addresses) as c:
        while True:
            c.put_many([(f"status/{i}", b"alive") for i in range(16)], return_exceptions=True)
            time.sleep(0.05)


def collect(c):
    values = []
    while len(values) < COUNT and (value := c.get(f"rollout/{len(values)}", wait=WAIT + 2)):
        values.append(value)
    return len(values)


def main():
    cluster = rig.Cluster(3, 128, **rig.FEW_THREADS)
    cluster.c.put_many([(f"weights/{i}", bytes(rig.MiB // 4)) for i in range(480)], keep=True)
    if not rig.CONTROL:
        rig.role("beat", cluster.addresses)
    producer = rig.role("produce", cluster.addresses)
    c = cluster.client(transport="tcp")
    got = asyncio.run(aio.consume(collect, c))
    return got == COUNT, f"the function got {got} of {COUNT}; {rig.hear(producer, 5)}"


rig.run(main, {"produce": produce, "beat": beat})
