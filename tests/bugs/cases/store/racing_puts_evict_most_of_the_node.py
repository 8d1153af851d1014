"""A put that loses a race for free room evicts one object for each 64 KiB of its size.

Six clients put plain 2.5 MiB values into a full 64 MiB node, and nothing is removed. Whenever
over half of the node is found free, a put has evicted far more than it needed. --control has one
writer.
"""

import multiprocessing
import time

from tests.bugs import rig
from tests.bugs.rig import MiB

MEMORY = 64 * MiB
node = rig.Node(MEMORY // MiB, threads="4")


def writer(number):
    c, value = node.client(), bytes(5 * MiB // 2)
    for i in range(10**9):
        c.put(f"{number}/{i}", value)


writers = [
    multiprocessing.Process(target=writer, args=(i,), daemon=True)
    for i in range(1 if rig.CONTROL else 6)
]
[p.start() for p in writers]
c = node.client()
while c.stats()[0]["evictions"] < 10:
    time.sleep(0.1)
until, most, flushes, was = time.time() + 30, 0, 0, False
while time.time() < until:
    stats = c.stats()[0]
    most, now = max(most, stats["free_bytes"]), stats["free_bytes"] > MEMORY // 2
    flushes, was = flushes + (now and not was), now
    time.sleep(0.002)
[(p.kill(), p.join()) for p in writers]
rig.verdict(
    flushes != 0,
    f"the full node was found over half empty {flushes} times in {stats['puts']} puts; "
    f"at most {100 * most // MEMORY}% was free",
)
