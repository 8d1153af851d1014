"""A node's port is cut, and it can still call etcd and its peers. It is taken out, and 2 s later
let back, so that puts stall again.
--control: the node is paused instead.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.LEAN)
victim = next(node for node in cluster.nodes if not node.stats()["cluster"]["editor"])
peer = next(node for node in cluster.nodes if node is not victim)
client = peer.client(transport="tcp", timeout=1)
seen = len(peer.logged())


def is_back():
    return f"{victim.address} is up" in peer.logged()[seen:]


if rig.CONTROL:
    victim.pause()
else:
    rig.nft(
        "table inet t { chain c { type filter hook input priority 0; "
        f"tcp dport {victim.port} drop; tcp sport {victim.port} drop; }}; }}"
    )
rig.until(lambda: client.put_many({f"k{i}": b"value" for i in range(300)}), 20, "a put")
came_back = rig.until(is_back, 4)
victim.resume() if rig.CONTROL else rig.nft("flush ruleset")
rig.until(is_back, 10, "its return after the cut")
rig.verdict(came_back, f"the node {'came back' if came_back else 'stayed out'} during the cut")
