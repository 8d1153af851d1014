"""Nodes whose addresses lead nowhere print `ready`: a cluster's first ones, and one that joins a
sound cluster, where it also holds up puts. No log names the cause.

--control advertises the real addresses.
"""

from tests.bugs import rig

CAUSE = "no other member has reached this node"


def unreachable(etcd, host):
    advertise = None if rig.CONTROL else rig.free_address()
    return rig.Node(16, wait=False, etcd=etcd.url, host=host, advertise=advertise, **rig.LEAN)


def outcome(node):
    rig.until(lambda: CAUSE in node.logged() or node.is_ready(0), 40, "a verdict")
    return "ready" if node.is_ready(3) else "says why not"


cluster = rig.Cluster(3, 16, **rig.LEAN)
new = rig.Etcd()
rig.init(etcd=new.url).wait()
nodes = [unreachable(new, "a"), unreachable(new, "b"), unreachable(cluster.etcd, "c")]
outcomes = [outcome(node) for node in nodes]
members = len(cluster.view()["members"])
expected = (["ready"] * 3, 4) if rig.CONTROL else (["says why not"] * 3, 3)
rig.verdict((outcomes, members) != expected, f"{outcomes}; the sound cluster has {members} members")
