"""A writer has left its own host, which is full of unread values. Its puts with `near` then pass
over that host too, though it is empty, unless the writer happened to ask it. In the control the
writer's own host has room.
"""

# marks: cores=2

from tests.bugs import rig

NODES = 20
cluster = rig.Cluster(NODES, 8, **rig.LEAN, copies=1)
writer, nodes_of = cluster.client_on(0), cluster.locator()
value = bytes(32 * rig.KiB)
writer.put_many_under("a/", [value] * (16 if rig.CONTROL else 300))
astray = []
for node in cluster.nodes[1:] * 4:
    writer.put_under("a/", value)
    astray.append(node not in nodes_of(writer.put_under("a/", b"small", near=node.host)))
# A few may go round a node that the machine has stalled.
rig.verdict(sum(astray) > len(astray) / 10, f"{sum(astray)} of {len(astray)} puts ignored near")
