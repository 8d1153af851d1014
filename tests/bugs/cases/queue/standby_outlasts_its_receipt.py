"""A standby that cannot ask about its item for an hour is delivered as a second item.

Four nodes; h0 is behind a proxy. The reply to a put is lost, so the put returns by a standby,
whose questions to h0 the proxy refuses. The item is taken and done. The nodes' clocks then step an
hour forward, which ends its receipt, and the questions get through.
--control: no hour passes.
"""

# marks: cores=2

import threading
import time

from tests.bugs import rig
from tests.bugs.rig.clocks import Clock
from tests.bugs.rig.network import Proxy, free_address

listen, clock = free_address(), Clock()
proxy = Proxy(listen)
cluster = rig.Cluster(
    4,
    64,
    threads=2,
    clock=clock,
    each=lambda i: {"listen": listen, "advertise": proxy.address} if i == 0 else {},
)
writer = cluster.client_on(0, transport="tcp").queue("job/rollouts")
taker = cluster.client_on(0).queue("job/rollouts")
writer.stats()
passed, healed = [], threading.Event()


def on_request(data):
    if b"/~queue/" not in data or healed.is_set():
        return True
    passed.append(time.monotonic())
    return len(passed) == 1


def on_reply(data):
    if passed:
        time.sleep(max(0, passed[0] + 0.4 - time.monotonic()))


def dones():
    with taker.take(2, wait=3) as batch:
        return sum(batch.done())


proxy.on_request, proxy.on_reply = on_request, on_reply
writer.put(b"rollout")
if dones() != 1 or not taker.stats()["standbys"]:
    rig.setup_failed(f"no standby is left beside an item that is done: {taker.stats()}")
if not rig.CONTROL:
    clock.step(3700)
time.sleep(2)
healed.set()
rig.until(lambda: not taker.stats()["standbys"], 15)
rig.verdict(dones() > 0, "a second done() succeeded for one put")
