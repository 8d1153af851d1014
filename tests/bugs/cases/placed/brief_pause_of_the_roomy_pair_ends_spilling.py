"""A writer's values spill to the only pair with room, and that pair stalls for a moment. The writer
compares the rest, finds them alike, and evicts unread values at home for a whole turnover, though
the pair has long been back. In the control nothing stalls.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(6, 32, **rig.LEAN)
value, nodes_of = bytes(64 * rig.KiB), cluster.locator()
writer = cluster.client_on(0)
home = nodes_of(writer.put_under("a/", b""))
full = next(node for node in cluster.nodes if node not in home)
other = nodes_of(writer.put_under("a/", b"", near=full.host))
roomy = [node for node in cluster.nodes if node not in home + other]
writer.put_many_under("a/", [value] * 490)
cluster.c.put_many_under("a/", [value] * 490, near=full.host)
time.sleep(3)  # The values grow old, and so does what the writer may conclude from their age.
writer.put_many_under("a/", [value] * 30)
if not rig.CONTROL:
    roomy[0].pause()
writer.put_many_under("a/", [value] * 30)
roomy[0].resume()
cluster.settle()
keys = [writer.put_under("a/", value) for _ in range(200)]
elsewhere = sum(nodes_of(key)[0] not in roomy for key in keys)
rig.verdict(elsewhere > 20, f"{elsewhere} of 200 values went to full pairs beside an empty one")
