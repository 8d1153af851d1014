"""With a long --lease-ttl, the node's heap grows for a whole TTL though every lease is released.

One client reads 128 one-byte keys in a loop from a node with --lease-ttl 24h --max-clock-skew
10ms.
--control has --lease-ttl 2s.
"""

import subprocess
import time

from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(16, lease_ttl="2s" if rig.CONTROL else "24h", max_clock_skew="10ms")
c, keys = node.client(), [f"k{i}" for i in range(128)]
rig.fill(c, keys, b"x")


def heap_after(seconds):
    until = time.time() + seconds
    while time.time() < until:
        c.get_many(keys)
        time.sleep(0.0003)
    return int(subprocess.check_output(["ps", "-o", "rss=", "-p", str(node.process.pid)])) * 1024


first = heap_after(5)
grown = heap_after(20) - first
rig.verdict(
    grown >= 5 * MiB,
    f"the node's memory grew by {grown / MiB:.0f} MiB in 20 s ({grown * 4320 / 2**30:.0f} "
    f"GiB a day), "
    f"with {c.stats()[0]['leased_bytes']} bytes leased",
)
