"""A put with a long `wait` lands, and its writer is cut off before it hears so. The item is done.
An hour later its receipt has gone, and the writer gets through again. --control: no hour passes.
"""

import threading

from tests.bugs import rig
from tests.bugs.rig.clocks import Clock, Remote
from tests.bugs.rig.network import Proxy

clock, writer = Clock(), Remote()
node = rig.Node(32, threads=2, clock=clock)
proxy, sent, healed = Proxy(node.address), threading.Event(), threading.Event()
taker = node.client().queue("q")


def on_request(data):
    passes = healed.is_set() or not sent.is_set()
    if b"/~queue/" in data:
        sent.set()
    return passes


def dones(wait):
    with taker.take(2, wait=wait) as batch:
        return sum(batch.done())


proxy.on_request, proxy.on_reply = on_request, lambda data: healed.is_set() or not sent.is_set()
writer.send(f"lh.Client({proxy.address!r}, transport='tcp').queue('q').put(b'item', wait=7200)")
if dones(10) != 1:
    rig.setup_failed("the put did not land")
if not rig.CONTROL:
    writer.clock.step(3700)
    clock.step(3700)
    rig.until(lambda: node.stats()["objects"] == 0, 10, "the receipt did not go")
healed.set()
rig.say("the put:", writer.answer())
again = dones(1.5)
rig.verdict(again, f"one put gave {1 + again} successful done() calls")
