"""Writers on the tails' hosts fill four pairs to 75%, so each pair's items are in four partitions.
A node is lost. Its copies would fit on the rest, but those partitions fit on none, and keep one
copy until their items are taken. --control writes on the heads' hosts.
"""

# marks: cores=2

from collections import Counter

from tests.bugs import rig

NODES, MIB, SIZE = 8, 32, 16_000
k = rig.Cluster(NODES, MIB, segment="", suspect_after="30s", **rig.LEAN)
pairs = [pair for pair, _ in Counter(map(tuple, k.chains())).most_common(NODES // 2)]
for head, tail in pairs:
    with k.client_on(k.nodes.index(head if rig.CONTROL else tail)) as writer:
        for _ in range(MIB * rig.MiB * 3 // 4 // SIZE):
            writer.queue("items").put(bytes(SIZE))
pairs[0][0].lose()
whole = k.settles(60)
rig.verdict(not whole, f"{k.view()['copies_missing']} copies are missing")
