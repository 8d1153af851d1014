"""Other removals have all the locks of the first node, for longer than a `remove_prefix` would wait
for a silent one. Looks for a removal that fails, or that keeps a lock on the second node while it
waits, since a crowd of those would block each other. --control leaves a lock free.
"""

import struct
import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig
from tests.bugs.rig import raw

LOCK_PREFIX, LOCKS, TIMEOUT = 58, 1023 if rig.CONTROL else 1024, 8


def lock_all(node, ends=False):
    """Gives how many it holds."""
    held = 0
    for number in range(LOCKS):
        fields = struct.pack("<QB??Q??Q", 1 << 63 | number << 32, 1, ends, ends, 0, 0, 0, 0)
        status, answer = node.call(LOCK_PREFIX, raw.text(b"other/%d/" % number) + fields)
        held += status == 0 and answer[0] == 0
    return held


cluster = rig.Cluster(2, 64, **rig.LEAN)
first, second = (raw.Connection(m["address"]) for m in cluster.view()["members"])
cluster.c.put("job/key", b"x", keep=True)
lock_all(first)
with ThreadPoolExecutor() as pool:
    removal = pool.submit(cluster.client(timeout=TIMEOUT).remove_prefix, "job/")
    until = time.monotonic() + TIMEOUT + 2
    while time.monotonic() < until and not removal.done():
        lock_all(first)
        time.sleep(0.5)
    kept = LOCKS - lock_all(second)
    for node in second, first:
        lock_all(node, ends=True)
    outcome = removal.exception() or removal.result()
rig.verdict(outcome != 1 or kept, f"the removal gave {outcome!r}, and kept {kept} locks meanwhile")
