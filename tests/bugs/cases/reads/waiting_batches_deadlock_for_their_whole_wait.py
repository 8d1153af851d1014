"""Two consumers call get_many(keys, wait=20) for the same reads=1 keys, which are all stored. Each
takes some, and neither gives way until its wait is over, so nobody has a value for the whole wait.
No fault. --control: they do not pass `wait`.
"""

import time

import leasehold
from tests.bugs import rig

WAIT = 20
KEYS = [f"rollout/{i}" for i in range(500)]


def consumer(address, step):
    client = leasehold.Client(address)
    client.contains_many(KEYS)
    rig.say("ready")
    began = float(input())
    while time.monotonic() < began:
        pass
    got = client.get_many(KEYS[:: int(step)], wait=0 if rig.CONTROL else WAIT)
    rig.say(f"{time.monotonic() - began:.2f}", sum(each is not None for each in got))


def main():
    cluster = rig.Cluster(3, 64, **rig.LEAN)
    rounds = []
    for step in 1, 1, -1:
        cluster.c.put_many(dict.fromkeys(KEYS, b"value"), reads=1)
        consumers = [rig.role("consumer", cluster.addresses, each) for each in (1, step)]
        for each in consumers:
            rig.ready(each)
        start = time.monotonic() + 0.1
        for each in consumers:
            rig.tell(each, start)
        first = rig.until(lambda: next(filter(None, (rig.hear(c, 0) for c in consumers)), 0), 60)
        for each in consumers:
            each.kill()
        rounds.append((step, first))
        if float(first.split()[0]) > WAIT / 2:
            return False, f"(order, 'seconds values') of the first to return: {rounds}"
        cluster.c.remove_prefix("rollout/")
    return True, f"(order, 'seconds values') of the first to return: {rounds}"


rig.run(main, {"consumer": consumer})
