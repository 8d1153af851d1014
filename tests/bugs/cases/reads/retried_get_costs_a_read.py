"""A get whose connection breaks after the grant costs a `reads=2` object one of its reads.

A proxy before a lone node drops one reply, and closes that connection. The get retries by itself
and succeeds. The object is then evicted before its second reader comes. --control drops nothing.
"""

import threading
import time

import leasehold as lh
from tests.bugs import rig

node = rig.Node(16, lease_ttl="2s", socket_dir="none", **rig.FEW_THREADS)
proxy, drop = rig.Proxy(node.address), threading.Event()
proxy.on_reply = lambda data: not (drop.is_set() and b"rollout" in data) or bool(drop.clear())
direct = lh.Client(node.address)
reader = lh.Client(proxy.address, transport="tcp")
keys = [f"key/{i}" for i in range(10)]
for key in keys:
    direct.put(key, b"rollout", reads=2)
    drop.clear() if rig.CONTROL else drop.set()
    assert reader.get(key) == b"rollout"
time.sleep(3.5)
for i in range(400):
    direct.put(f"cache/{i}", bytes(256 << 10))
lost = direct.get_many(keys).count(None)
rig.verdict(lost, f"{lost} of {len(keys)} reads=2 objects were gone after one read")
