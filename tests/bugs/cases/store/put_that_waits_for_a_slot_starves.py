"""A put that waits for a place in a full object table has no turn, so later puts take every place.

A sampler keeps a node full of tiny `reads=1` objects of one group, and tries again at once when it
is refused. A trainer consumes 50 a second. Five other puts to that group each wait 3 s, in which
150 places come free. All settings are the defaults. --control uses values of 4 KiB, so that memory
is what runs out.
"""

import itertools
import time

import leasehold as lh
from tests.bugs import rig

VALUE = bytes(4096 if rig.CONTROL else 64)


def key(number):
    return f"{{run}}/{number}"


def sampler(address, first):
    client = lh.Client(address)
    rig.say("ready")
    for number in itertools.count(int(first)):
        while True:
            try:
                client.put(key(number), VALUE, reads=1)
                break
            except lh.Full:
                pass


def trainer(address):
    client = lh.Client(address)
    rig.say("ready")
    for number in itertools.count():
        client.get(key(number))
        time.sleep(0.02)


def main():
    node = rig.Node(16, **rig.FEW_THREADS)
    client = node.client()
    stored = 10000 - rig.fill(client, map(key, range(10000)), VALUE, reads=1)
    rig.ready(rig.role("sampler", node.address, stored))
    rig.ready(rig.role("trainer", node.address))
    starved, before = 0, node.stats()["puts"]
    for number in range(5):
        try:
            client.put(key(f"patient/{number}"), VALUE, reads=1, wait=3)
        except lh.Full:
            starved += 1
    passed = node.stats()["puts"] - before - (5 - starved)
    return (
        not starved,
        f"{starved} of 5 puts were Full after 3 s, while {passed} later ones were stored",
    )


rig.run(main, {"sampler": sampler, "trainer": trainer})
