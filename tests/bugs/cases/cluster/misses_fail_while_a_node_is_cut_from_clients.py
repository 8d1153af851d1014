"""A miss needs the word of every copy. So while clients cannot reach a node that keeps its copies,
a get of a missing key fails in each of its partitions, though puts go on.
--control: there is no cut.
"""

# marks: open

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
if not rig.until(lambda: rig.fill(client, keys, b"value") == 0, 60):
    rig.setup_failed("puts did not go on")
counts = rig.tally(client, dict.fromkeys(f"never put/{i}" for i in range(100)))
rig.allow_only(counts, "right", "Unavailable")
rig.verdict(counts["right"] < 100, f"gets of 100 missing keys gave {dict(counts)}")
