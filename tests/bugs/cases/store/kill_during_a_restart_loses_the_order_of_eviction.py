"""A node that is killed while it recovers its segment forgets which objects were used last.

A node is nearly full of a million plain objects, and the first tenth have just been read. It is
killed, and killed again at several points of its next starts. Puts then evict about a fifth of the
objects, of which none should be among those just read. --control lets each start finish.
"""

import time

from tests.bugs import rig
from tests.bugs.rig import MiB

STARTS = 20
node = rig.Node(128, **rig.FEW_THREADS)
client = node.client()
keys = [f"key/{number}" for number in range(1_000_000)]
rig.fill(client, keys, bytes(128))
recent = keys[:100_000]
client.get_many(recent)
rig.until(lambda: node.stats()["leased_bytes"] == 0, 5, "the releases")

node.kill()
began = time.monotonic()
node.start()
start_time = time.monotonic() - began
for number in range(STARTS):
    node.kill()
    node.start(wait=rig.CONTROL)
    time.sleep(start_time * number / STARTS)
node.kill()
node.start()

for number in range(32):
    client.put(f"new/{number}", bytes(MiB))
present = client.contains_many(keys)
evicted, of_recent = present.count(False), present[: len(recent)].count(False)
rig.verdict(
    of_recent > len(recent) // 64,
    f"{of_recent} of the {len(recent)} most recently used were "
    f"among {evicted} evicted of {len(keys)}",
)
