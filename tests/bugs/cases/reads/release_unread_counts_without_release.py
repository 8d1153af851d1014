"""With `release=False`, a read that `release_unread` gave back still uses up its object.

A reader reads a `reads=1` object, rejects it, and calls `release_unread`. The object must stay for
the next reader, however full the node gets.
--control has the same client give its lease back before it reads.
"""

import time

from tests.bugs import rig

node = rig.Node(16, lease_ttl="1s", max_clock_skew="100ms")
client, reader = node.client(), node.client(release=False)
client.put("rollout", bytes(100_000), reads=1)
lease = reader.lease("rollout")
if not rig.CONTROL:
    lease.read()
lease.release_unread()
time.sleep(3)
rig.squeeze(client)
is_lost = client.get("rollout") is None
rig.verdict(is_lost, f"the object was evicted after release_unread: {is_lost}")
