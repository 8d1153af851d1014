"""A watchdog thread calls _thread.interrupt_main(SIGTERM) while a get's count is on its way, and
the handler raises. The get has then used the only read, and its value is dropped. The control sends
a real SIGTERM, which is held until the caller has the value.
"""

# marks: open

import _thread
import os
import signal
import time

import leasehold
from tests.bugs import rig


class Stop(Exception):
    pass


def stop(*_):
    raise Stop


def interrupt(_):
    proxy.on_request = lambda data: True
    os.kill(os.getpid(), signal.SIGTERM) if rig.CONTROL else _thread.interrupt_main(signal.SIGTERM)
    time.sleep(0.2)


def arm(value):
    proxy.on_request = interrupt
    return value


signal.signal(signal.SIGTERM, stop)
node = rig.Node(32, **rig.LEAN)
proxy = rig.Proxy(node.address)
client, got = leasehold.Client(proxy.address, "tcp"), None
node.client().put("key", b"rollout", reads=1)
try:
    got = client.get_many(["key"], decode=arm)
    time.sleep(2)
    rig.missed_moment("the handler did not run")
except Stop:
    pass
left = node.client().get("key")
rig.verdict(got is None and left is None, f"the caller has {got}, and the key has {left}")
