"""A node that its peers and etcd still reach, and clients do not, stays the head of its partitions.
Puts to them fail for as long as the cut lasts.
--control: there is no cut.
"""

import os

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(3, 32, **rig.LEAN)
os.setgid(4242)  # So that nft can tell this process's sockets from the nodes'.
if not rig.CONTROL:
    rig.nft(
        "table inet cut { chain out { type filter hook output priority 0; "
        f"meta skgid 4242 tcp dport {cluster.nodes[0].port} drop; }}; }}"
    )
client, keys = cluster.client(transport="tcp", timeout=2), [f"k{i}" for i in range(100)]
went_on = rig.until(lambda: rig.fill(client, keys, b"value") == 0, 12)
rig.verdict(not went_on, f"puts {'went on' if went_on else 'still failed 12 s after the cut'}")
