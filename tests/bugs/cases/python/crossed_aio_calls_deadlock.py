"""Two functions under `aio.call` read two `reads=1` keys in opposite orders. Each holds its first
until it returns. Looks for one that is `Unavailable`. --control: the same order.
"""

import asyncio
import time

import leasehold as lh
from leasehold import aio
from tests.bugs import rig


def consumer(address, *keys):
    client = lh.Client(address)

    def collect():
        values = []
        for key in keys:
            values.append(client.get(key))
            time.sleep(0.2)
        return values

    async def work():
        try:
            return [each.decode() for each in await aio.call(collect) if each]
        except lh.Error as error:
            return [type(error).__name__]

    client.contains("x")
    rig.say("ready")
    input()
    rig.say("got", *asyncio.run(work()))


def main():
    cluster = rig.Cluster(2, 64, **rig.FEW_THREADS)
    for key in "ab":
        cluster.c.put(key, key.encode(), reads=1)
    orders = "ab", "ab" if rig.CONTROL else "ba"
    consumers = [rig.role("consumer", cluster.addresses, *order) for order in orders]
    for each in consumers:
        rig.ready(each)
    began = time.monotonic()
    for each in consumers:
        rig.tell(each)
    got = [rig.hear(each, 90) for each in consumers]
    left = [key for key in "ab" if cluster.c.contains(key)]
    took = time.monotonic() - began
    return "Unavailable" not in str(got), f"after {took:.1f} s: {got}; still stored: {left}"


rig.run(main, {"consumer": consumer})
