"""A put is answered by its last copy. A client that is cut off from that node alone hears nothing,
and its puts fail though they are stored. --control: there is no cut.
"""

import os

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(3, 32, **rig.LEAN)
head, tail = cluster.chains()[0]
tag = cluster.tags()(cluster.nodes.index(head), cluster.nodes.index(tail))
client = cluster.client(transport="tcp", timeout=30)
if not rig.until(lambda: all(node["transport"] for node in client.transports()), 60):
    rig.setup_failed("the client did not connect to every node")
if not rig.CONTROL:
    rig.drop_replies(tail, os.getpid())
failed = sum(rig.fill(client, [f"{tag}{i}"], b"value") for i in range(5))
rig.verdict(failed, f"{failed} of 5 puts failed")
