"""Both copies of a partition stay down. Keys of it are put and removed, one at a time, and after a
while new ones are refused as `Full`, though the nodes hold nothing.
--control: the two nodes are forgotten.
"""

# marks: open

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 16, max_objects=1, **rig.LEAN)
tag = cluster.tags()(2, 3)
ids = {each["address"]: each["id"] for each in cluster.view()["members"]}
for node in cluster.nodes[2:]:
    node.kill()
rig.until(lambda: cluster.c.put(f"{tag}first", b"x") or True, 20, "a put to fresh copies")
if rig.CONTROL:
    for node in cluster.nodes[2:]:
        cluster.cli("forget", ids[node.address])
    rig.until(lambda: cluster.view()["lost_partitions"], 20, "the loss")
for number in range(2000):
    try:
        cluster.c.put(f"{tag}{number}", b"x")
    except leasehold.Full:
        rig.verdict(True, f"key {number} was refused as Full")
    cluster.c.remove(f"{tag}{number}")
rig.verdict(False, "2,000 keys came and went")
