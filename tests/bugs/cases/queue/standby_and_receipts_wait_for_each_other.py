"""A standby needs a slot for its item's receipt, in a shard that is full of other receipts. Those
must go when they are old, though that standby is undecided. --control: the shard has room.
"""

import contextlib
import itertools

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig.clocks import Clock
from tests.bugs.rig.network import Proxy, free_address


def behind_a_proxy(_):
    """A client refuses a plain put of an item's key, so the proxy gives it that form."""
    proxy = Proxy(listen := free_address())
    proxy.rewrite = lambda data: data.replace(b"/~plain/", b"/~queue/")
    return {"listen": listen, "advertise": proxy.address}


clock = Clock()
cluster = rig.Cluster(2, 32, clock=clock, max_objects=8192, each=behind_a_proxy, **rig.FEW_THREADS)
client = cluster.client(transport="tcp")
queue = client.queue("q")


def key(tags, number):
    """An item that is put under its key has no confirmation, like one that has changed heads."""
    return f"q/~plain/{tags}{'f' * 16}{number:016x}00"


with contextlib.suppress(lh.Full):
    for number in range(1, 10) if rig.CONTROL else itertools.count(1):
        client.put(key("{full}", number), b"item", keep=True)
client.put(key("{room}{full}", 0), b"standby", keep=True)
delivered = []


def all_are_done():
    with queue.take(512, wait=0.1) as batch:
        delivered.extend(map(bytes, itertools.compress(batch.values, batch.done())))
    stats = queue.stats()
    return not stats["ready"] and not stats["taken"]


rig.until(all_are_done, 20, "the items to be done")
if not rig.CONTROL and b"standby" in delivered:
    rig.setup_failed("the standby was not held up")
clock.step(700)
rig.until(lambda: all_are_done() and b"standby" in delivered, 20)
rig.verdict(b"standby" not in delivered, f"{len(delivered)} items were done; {queue.stats()}")
