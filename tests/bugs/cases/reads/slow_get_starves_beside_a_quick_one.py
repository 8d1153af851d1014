"""A producer keeps one key supplied with reads=1 values. One consumer takes them at once, and
another needs 50 ms in `decode`. Looks for the slow one waiting through hundreds of values, and
never getting a value. --control: the quick one is absent.
"""

# marks: open

import itertools
import threading
import time

import leasehold
from tests.bugs import rig

node = rig.Node(32, **rig.LEAN)


def produce(client):
    for number in itertools.count():
        client.put("mail", b"%d" % number, reads=1, if_absent=True)
        time.sleep(0.001)


def consume(client):
    while not rig.CONTROL:
        client.get("mail", wait=1)
        time.sleep(0.005)


def decode(value):
    time.sleep(0.05)
    return value


for role in produce, consume:
    threading.Thread(target=role, args=[node.client()], daemon=True).start()
time.sleep(0.3)
slow, began = node.client(timeout=3), time.monotonic()
(got,) = slow.get_many(["mail"], wait=2, decode=decode, return_exceptions=True)
failed = got is None or isinstance(got, leasehold.Error)
rig.verdict(failed, f"after {time.monotonic() - began:.1f} s it had {got!r}")
