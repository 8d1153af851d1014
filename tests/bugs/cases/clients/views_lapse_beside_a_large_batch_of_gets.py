"""A client has 32 open views, and gets a million `reads=1` objects in one batch. The renewals of
those crowd out the views', whose leases lapse, and whose memory a later put takes. The TTL is 5 s.
--control: it gets them in batches of 20,000.
"""

# marks: cores=4

import time

from tests.bugs import rig

node = rig.Node(256, lease_ttl="5s", **rig.FEW_THREADS)
client, keys = node.client(), [b"%d" % i for i in range(1_000_000)]
shards, shard = [f"shard/{i}" for i in range(32)], b"s" * rig.MiB
if rig.fill(client, keys, b"x", reads=1) or rig.fill(client, shards, shard):
    rig.setup_failed("puts were refused")
leases = client.lease_many(shards)
views = [lease.view() for lease in leases]
began, size = time.monotonic(), 20_000 if rig.CONTROL else len(keys)
for first in range(0, len(keys), size):
    client.get_many(keys[first : first + size])
rig.say(f"the gets took {time.monotonic() - began:.0f} s")
lapsed = sum(lease.remaining == 0 for lease in leases)
time.sleep(1)
rig.squeeze(node.client())
changed = sum(bytes(memoryview(view)) != shard for view in views)
rig.verdict(lapsed or changed, f"of 32 open views, {lapsed} lapsed, and {changed} have other bytes")
