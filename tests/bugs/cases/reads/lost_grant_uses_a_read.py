"""A connection breaks between a lookup and its grant. The first reader retries and reads once, and
the reads=2 object is evicted before the second reader comes. --control: nothing breaks.
"""

import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(32, lease_ttl="1s", max_clock_skew="100ms")
proxy, armed = rig.Proxy(node.address), threading.Event()


def lose_grant(data):
    loses = b"PAYLOAD" in data and armed.is_set()
    if loses:
        armed.clear()
    return not loses


proxy.on_reply = lose_grant
c = lh.Client(node.address)
first = lh.Client(proxy.address, transport="tcp")
expected = {f"rollout/{i}": b"PAYLOAD" + rig.value(f"{i}") for i in range(10)}
c.put_many(expected, reads=2)
for key, stored in expected.items():
    if not rig.CONTROL:
        armed.set()
    if first.get(key) != stored or armed.is_set():
        rig.setup_failed("the first read failed, or its connection was not broken")
time.sleep(1.5)
for i in range(100):
    c.put(f"other/{i}", bytes(MiB))
counts = rig.tally(c, expected)
rig.verdict(
    "missing" in counts,
    f"{counts.get('missing', 0)} of {len(expected)} reads=2 objects lost after one read",
)
