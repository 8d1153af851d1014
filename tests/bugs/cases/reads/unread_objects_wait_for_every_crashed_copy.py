"""Both copies crash, and one comes back. It serves its kept objects, but its unread reads=1 objects
are Unavailable, since the other may have served them. --control: both come back.
"""

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(4, 32, rejoin_wait="10m", **rig.LEAN)
tag, copies = cluster.tags()(0, 1), cluster.nodes[:2]
cluster.c.put(f"{tag}kept", b"kept", keep=True)
cluster.c.put(f"{tag}rollout", b"rollout", reads=1)
for node in copies:
    node.pause()
for node in copies:
    node.kill()
if not cluster.until(lambda view: view["partitions_unavailable"]):
    rig.setup_failed("the copies were not missed")
for node in copies if rig.CONTROL else copies[:1]:
    node.start(wait=False)
client = cluster.client(timeout=5 if rig.CONTROL else 2)
if not rig.until(lambda: client.get(f"{tag}kept"), 40):
    rig.setup_failed("the kept object did not come back")
try:
    value = client.get(f"{tag}rollout")
except lh.Unavailable:
    rig.verdict(True, "an unread object is Unavailable on a copy that serves")
if value != b"rollout":
    rig.setup_failed(f"the unread object was {value!r}")
rig.verdict(False, "the unread object was served")
