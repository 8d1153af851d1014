"""Six nodes form three pairs. One host nearly fills its node with unread values of copies=1. The
other host of that pair then places values with two copies. Its node has room, so it passes them on,
and the first node evicts its only copies, though the other two pairs are empty. In the control
those values are large enough for each copy to be asked first.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(6, 128, **rig.LEAN)
first, partner = map(cluster.nodes.index, cluster.chains()[0])
writer = cluster.client_on(first)
writer.put_under("job/", b"", copies=1)
cluster.settle()
unread = [writer.put_under("job/", bytes(rig.MiB), copies=1) for _ in range(120)]
if cluster.nodes[first].stats()["objects"] < 110:
    rig.missed_moment("the values went round their writer's node")
size, other = (4 if rig.CONTROL else 1) * rig.MiB, cluster.client_on(partner)
for _ in range(100 * rig.MiB // size):
    other.put_under("other/", bytes(size))
lost = cluster.c.contains_many(unread).count(False)
idle = sum(node.stats()["objects"] == 0 for node in cluster.nodes)
rig.verdict(lost, f"{lost} of {len(unread)} unread values were evicted, and {idle} nodes are empty")
