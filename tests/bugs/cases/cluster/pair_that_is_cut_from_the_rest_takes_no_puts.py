"""Both nodes of a chain are cut from the other nodes, but not from etcd or clients. One is taken
out, and the other stays for its last copies. It reaches no second copy, so its keys take no puts.
--control: only one is cut.
"""

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(5, 16, each=lambda i: {"group": 5000 + i}, **rig.LEAN)
inside = cluster.chains()[0][: 1 if rig.CONTROL else 2]
outside = [node for node in cluster.nodes if node not in inside]
drops = "".join(
    f"meta skgid {one.group} tcp dport {other.port} drop; "
    f"meta skgid {other.group} tcp dport {one.port} drop; "
    for one in inside
    for other in outside
)
rig.nft(f"table inet cut {{ chain out {{ type filter hook output priority 0; {drops} }}; }}")
client, items = cluster.client(timeout=2), dict.fromkeys((f"k{i}" for i in range(300)), b"x")


def put_all():
    return rig.tally_results(client.put_many(items, return_exceptions=True))


went_on = rig.until(lambda: put_all()["ok"] == len(items), 60 if rig.CONTROL else 15)
rig.verdict(not went_on, f"puts: {dict(put_all())}")
