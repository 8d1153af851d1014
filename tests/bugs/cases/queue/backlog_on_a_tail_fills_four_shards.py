"""A writer on a tail's host puts its items in that tail's four partitions. They fill those shards'
slots while the table is mostly empty, and kept puts of other keys there are Full.
--control writes on the head's host.
"""

from collections import Counter

from tests.bugs import rig

SLOTS = 1 << 15
k = rig.Cluster(6, 32, max_objects=SLOTS, suspect_after="30s", **rig.LEAN)
((head, tail), _), *_ = Counter(map(tuple, k.chains())).most_common()
with k.client_on(k.nodes.index(head if rig.CONTROL else tail)) as writer:
    for _ in range(SLOTS // 4 // 8):
        writer.queue("items").put_many([b"item"] * 8)
refused = rig.fill(k.c, (f"kept/{number}" for number in range(3000)), b"value", keep=True)
rig.verdict(refused > 0, f"{refused} of 3,000 kept puts were refused")
