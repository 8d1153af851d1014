"""Puts land, and their writers are cut off before they hear so. Each is frozen in a later
handshake, and some of those are for the next attempt. The items are done, their receipts go, and
the writers wake. --control: no time passes.
"""

import os
import signal
import threading

from tests.bugs import rig
from tests.bugs.rig.clocks import Clock, Remote
from tests.bugs.rig.network import Proxy

clock = Clock()
node = rig.Node(32, threads=2, clock=clock)
taker = node.client().queue("q")


class Writer(Remote):
    """It loses the put's reply and `refused` more connections, and is frozen in the next."""

    def __init__(self, refused):
        super().__init__()
        self.pid = self("import os; out = os.getpid()")
        self.frozen = threading.Event()
        self._refused, self._sent, self._replies = refused, False, 0
        proxy = Proxy(node.address)
        proxy.on_request, proxy.on_reply = self._on_request, self._on_reply
        client = f"lh.Client({proxy.address!r}, transport='tcp', timeout=60)"
        self.send(f"{client}.queue('q').put(b'item')")

    def _on_request(self, data):
        self._sent |= b"/~queue/" in data

    def _on_reply(self, _):
        self._replies += self._sent
        if self._replies == 1 + self._refused + 2:
            rig.pause(self.pid)
            self.frozen.set()
        return not 0 < self._replies <= 1 + self._refused


def dones(count, wait):
    with taker.take(count, at_least=count, wait=wait) as batch:
        return sum(batch.done())


writers = [Writer(refused) for refused in range(6)]
if not all(each.frozen.wait(20) for each in writers) or dones(6, 20) != 6:
    rig.setup_failed("the puts did not land, or were not tried again")
if not rig.CONTROL:
    for each in (clock, *(writer.clock for writer in writers)):
        each.step(700)
    rig.until(lambda: node.stats()["objects"] == 0, 10, "the receipts did not go")
for writer in writers:
    os.kill(writer.pid, signal.SIGCONT)
    rig.say("a put:", writer.answer())
again = dones(6, 1)
rig.verdict(again, f"6 puts gave {6 + again} successful done() calls")
