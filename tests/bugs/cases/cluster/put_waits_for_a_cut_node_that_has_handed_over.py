"""A node that only clients cannot reach hands over its chains. A put that was sent to it on an open
connection still waits for it, and ends in Unavailable.
--control: there is no cut.
"""

import os

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(3, 32, **rig.LEAN)
os.setgid(4242)  # So that nft can tell this process's sockets from the nodes'.
client, keys = cluster.client(transport="tcp", timeout=25), [f"k{i}" for i in range(100)]
client.put_many(dict.fromkeys(keys, b"first"))
if not rig.CONTROL:
    rig.nft(
        "table inet cut { chain out { type filter hook output priority 0; "
        f"meta skgid 4242 tcp dport {cluster.nodes[0].port} drop; }}; }}"
    )
failed = rig.fill(client, keys, b"second")
counts = rig.tally(client, dict.fromkeys(keys, b"second"))
rig.verdict(failed or counts["right"] < 100, f"{failed} of 100 puts failed; {dict(counts)}")
