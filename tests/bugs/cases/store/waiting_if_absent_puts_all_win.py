"""Puts with `if_absent` that wait for room evict the very value that should stop them, and all win.

A leased object takes 12 of a node's 16 MiB, beside 3.5 MiB that are kept. Four clients put one key,
of 8 MiB, with `if_absent` and `wait`. Then the lease is released. Nothing else is put, so exactly
one should store its value. --control releases first, and has them put in turn.
"""

# marks: open

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

WRITERS = 4
node = rig.Node(16, **rig.FEW_THREADS)
client = node.client()
client.put("kept", bytes(3584 * KiB), keep=True)
client.put("held", bytes(12 * MiB))
lease = client.lease("held")


def put(number):
    return node.client().put("shard", bytes([number]) * (8 * MiB), if_absent=True, wait=10)


if rig.CONTROL:
    lease.release()
with ThreadPoolExecutor(1 if rig.CONTROL else WRITERS) as pool:
    puts = [pool.submit(put, number) for number in range(WRITERS)]
    time.sleep(0.5)
    lease.release()
winners = [number for number, each in enumerate(puts) if each.result() is not None]
rig.verdict(
    len(winners) != 1,
    f"{len(winners)} of {WRITERS} if_absent puts of one key won, "
    f"and the node made {node.stats()['evictions']} evictions",
)
