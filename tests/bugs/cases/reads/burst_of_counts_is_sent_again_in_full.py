"""A node falls behind on a batch of counts, and the call ends unconfirmed. Its client then sent
them all again, and again after each 8 s, so 1,500 such readers kept a cluster down for good. Here a
proxy holds the answers back, and counts the repeats. The control holds nothing back.
"""

import threading
import time

import leasehold
from tests.bugs import rig

KEYS = [f"shard/{n}" for n in range(1000)]
sent, may_answer = bytearray(), threading.Event()

node = rig.Node(32, **rig.LEAN)
node.client().put_many(dict.fromkeys(KEYS, b"value"), reads=2)
proxy = rig.Proxy(node.address)
reader = leasehold.Client(proxy.address, "tcp", 5)
leases = reader.lease_many(KEYS)
reader.read_many(leases, [bytearray(5) for _ in KEYS])

proxy.on_request = sent.extend
proxy.on_reply = lambda data: rig.CONTROL or may_answer.wait()
reader.release_many(leases)
time.sleep(0 if rig.CONTROL else 10)
repeats = sent.count(b"shard/") - len(KEYS)
may_answer.set()
rig.until(lambda: leases[-1].outcome == "counted", 60, "the last count's answer")
left = {each.reads_left for each in node.client().scan()}
rig.verdict(
    repeats > len(KEYS) // 10 or left != {1},
    f"{repeats} repeats followed {len(KEYS)} counts, and the objects have {left} reads left",
)
