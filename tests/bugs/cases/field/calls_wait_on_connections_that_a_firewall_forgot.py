"""A firewall forgets a client's connections to a sound node, again and again: before a put, before
a read under a live lease, and while a get and a take wait. Looks for a call that fails, or that has
not returned when its timeout has passed. --control: the firewall answers with a reset.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

from ._flows import forget_own

TIMEOUT, VALUE = 10, os.urandom(4 * rig.MiB)
node = rig.Node(64, **rig.LEAN)
client, threads = node.client(transport="tcp", timeout=TIMEOUT), ThreadPoolExecutor()
client.put("shard", VALUE)


def fails(call):
    try:
        return not call.result(TIMEOUT)
    except (leasehold.Error, TimeoutError):
        return True


def put():
    forget_own([node])
    return threads.submit(client.put, "prompt", VALUE)


def read():
    client.get("shard")
    lease = client.lease("shard")
    forget_own([node])
    return threads.submit(lambda: lease.read() == VALUE)


def waiting(call, supply):
    begun = threads.submit(call)
    time.sleep(2)
    forget_own([node])
    supply(node.client(transport="tcp"))
    return begun


def get():
    return waiting(lambda: client.get("late", wait=60), lambda other: other.put("late", b"x"))


def take():
    queue = client.queue("rollouts")
    return waiting(lambda: queue.take(wait=60), lambda other: other.queue("rollouts").put(b"x"))


failed = [step.__name__ for step in (put, read, get, take) if fails(step())]
rig.verdict(failed, f"these failed: {failed}")
