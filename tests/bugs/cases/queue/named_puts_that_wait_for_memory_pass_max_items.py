"""A queue has `max_items=2`, on a node that kept objects fill. Ten writers each put one named item,
with a `wait` of several lease TTLs. Then the memory comes free. No fault is injected. Looks for a
queue of over two items. --control frees the memory within the first TTL.
"""

# marks: open

import contextlib
import threading
import time

import leasehold
from tests.bugs import rig

node = rig.Node(64, lease_ttl="2s", **rig.LEAN)
client = node.client()
client.put("other", bytes(63 * rig.MiB), keep=True)


def write(name):
    with contextlib.suppress(leasehold.Full):
        node.client().queue("q", max_items=2).put(bytes(2 * rig.MiB), item=name, wait=20)


for number in range(10):
    threading.Thread(target=write, args=[f"item-{number}"], daemon=True).start()
time.sleep(1 if rig.CONTROL else 15)
client.remove("other")
time.sleep(3)
ready = client.queue("q").stats()["ready"]
rig.verdict(ready > 2, f"the queue has {ready} items, and its max_items is 2")
