"""One reader holds leases on `reads=2` objects while their node restarts. Looks for a second reader
that is refused the other read, and for a third that is not. --control does not restart it.
"""

import time

from tests.bugs import rig

node = rig.Node(16, lease_ttl="120s", **rig.LEAN)
values = dict.fromkeys((f"k/{i}" for i in range(100)), b"rollout")
first = node.client(transport="tcp")
first.put_many(values, reads=2)
leases = first.lease_many([*values])
assert all(lease.read() for lease in leases)
if not rig.CONTROL:
    node.stop()
    node.start()
    time.sleep(2)
second = rig.tally(node.client(timeout=5), values)
confirmed = sum(lease.release() for lease in leases)
third = rig.tally(node.client(timeout=3), values)
rig.verdict(
    second["right"] < len(values) or confirmed < len(values) or third["right"],
    f"the second reader got {dict(second)}, {confirmed} releases gave True, "
    f"and the third reader got {dict(third)}",
)
