"""A queue's limit does not hold if each item's small part, such as its prompt, comes first.

A limit of two items admits 64, which fill the cluster, so that none can be finished.
--control: the small part comes last.
"""

import contextlib

import leasehold
from tests.bugs import rig

LIMIT, ITEM = 16 * rig.MiB, 8 * rig.MiB
PARTS = [("prompt", b"2+2?")] + [(f"answer{n}", bytes(ITEM // 8)) for n in range(8)]
k = rig.Cluster(3, 256, suspect_after="1m", **rig.FEW_THREADS)
q, begun = k.c.queue("groups", limit=LIMIT), []
(first, first_value), *rest = reversed(PARTS) if rig.CONTROL else PARTS
for name in map(str, range(64)):
    with contextlib.suppress(leasehold.Full):
        q.put(first_value, item=name, part=first, parts=len(PARTS))
        begun.append(name)
for part, value in rest:
    for name in begun:
        with contextlib.suppress(leasehold.Full):
            q.put(value, item=name, part=part, parts=len(PARTS))
stats = q.stats()
rig.verdict(
    stats["bytes"] > LIMIT + len(k.nodes) * ITEM or stats["ready"] == 0,
    f"{len(begun)} begun, {stats['ready']} ready, {stats['bytes'] / LIMIT:.1f} times the limit",
)
