"""Every host writes alike, through three turnovers of the memory. Whether the values are read or
not, another pair is no better than a writer's own, but its puts go there. In the control the nodes
do not fill. A few may always go round a node that the machine has stalled.
"""

# marks: cores=2

from tests.bugs import rig

cluster = rig.Cluster(6, 32, **rig.LEAN)
writers = [cluster.client_on(number) for number in range(6)]
nodes_of = cluster.locator()


def share_that_leaves(read):
    left = []
    for _ in range(4 if rig.CONTROL else 96):
        for node, writer in zip(cluster.nodes, writers, strict=True):
            keys = writer.put_many_under("a/", [bytes(32 << 10)] * 16)
            left += [node not in nodes_of(key) for key in keys]
            if read:
                cluster.c.get_many(keys)
    return sum(left) / len(left)


read, unread = share_that_leaves(True), share_that_leaves(False)
rig.verdict(max(read, unread) > 0.1, f"{read:.1%} of read values left, and {unread:.1%} of unread")
