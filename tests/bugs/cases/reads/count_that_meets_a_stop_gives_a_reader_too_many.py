"""A get has copied a reads=1 value, and a rival then gets it. The get's count is on its way as the
node is stopped cleanly. Looks for that get returning the value too. --control stops nothing.
"""

import time

import leasehold
from tests.bugs import rig


def stop_first(data):
    proxy.on_request = lambda data: True
    node.stop()
    time.sleep(0.5)  # For its last words to pass.
    return False


def decode(value):
    got.append(node.client().get("key"))
    if not rig.CONTROL:
        proxy.on_request = stop_first
    return value


node = rig.Node(32, **rig.LEAN)
proxy = rig.Proxy(node.address)
node.client().put("key", b"rollout", reads=1)
first = leasehold.Client(proxy.address, "tcp", 2)
got = []
got += first.get_many(["key"], decode=decode, return_exceptions=True)
rig.verdict(got.count(b"rollout") != 1, f"the two readers got {got}")
