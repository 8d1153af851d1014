"""One reader holds leases on `reads=2` objects while their head is paused and comes back. Looks for
a second reader that is refused the other read, and for a third that is not. --control has no pause.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 32, lease_ttl="120s", **rig.LEAN)
cluster.settle()
values = dict.fromkeys((f"k/{i}" for i in range(100)), b"rollout")
first = cluster.client(transport="tcp")
first.put_many(values, reads=2)
leases = first.lease_many([*values])
assert all(lease.read() for lease in leases)
if not rig.CONTROL:
    cluster.nodes[0].pause()
    cluster.until(lambda _: not all(each.get("up") for each in cluster.stats()))
    time.sleep(2)
    cluster.nodes[0].resume()
cluster.settle()
second = rig.tally(cluster.client(timeout=5), values)
confirmed = sum(lease.release() for lease in leases)
third = rig.tally(cluster.client(timeout=3), values)
rig.verdict(
    second["right"] < len(values) or confirmed < len(values) or third["right"],
    f"the second reader got {dict(second)}, {confirmed} releases gave True, "
    f"and the third reader got {dict(third)}",
)
