"""A chain's tail is down, and its head is then cut from the other nodes, but not from etcd or
clients. It serves its keys. Looks for puts of them that still fail 20 s later. --control has no
cut.
"""

# marks: open

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(4, 16, rejoin_wait="10m", each=lambda i: {"group": 5000 + i}, **rig.LEAN)
tag, (last, down, *others) = cluster.tags()(0, 1), cluster.nodes
stored = rig.keep_all(cluster.c, [f"{tag}{i}" for i in range(20)], 100)
down.kill()
rig.until(lambda: not any(down in chain for chain in cluster.chains()), 40, "the failover")
drops = "".join(
    f"meta skgid {last.group} tcp dport {other.port} drop; "
    f"meta skgid {other.group} tcp dport {last.port} drop; "
    for other in others
)
if not rig.CONTROL:
    rig.nft(f"table inet cut {{ chain out {{ type filter hook output priority 0; {drops} }}; }}")
client = cluster.client(timeout=2)
went_on = rig.until(lambda: client.put(f"{tag}new", b"x"), 60 if rig.CONTROL else 20)
counts = rig.tally(cluster.client(timeout=20), stored)
rig.allow_only(counts, "right")
rig.verdict(not went_on, f"a put went through: {bool(went_on)}; its keys: {dict(counts)}")
