"""A program leases a reads=1 object to learn its size, and gets it meanwhile. Each get waits 1 s
for that lease. --control puts the objects with reads=2.
"""

import time

from tests.bugs import rig

client = rig.Node(32, **rig.LEAN).client()
waits = []
for key in map(str, range(5)):
    client.put(key, b"rollout", reads=2 if rig.CONTROL else 1)
    with client.lease(key) as lease:
        began = time.monotonic()
        assert len(client.get(key)) == lease.size
        waits.append(time.monotonic() - began)
rig.verdict(min(waits) > 0.5, f"the quickest get took {min(waits):.3f} s")
