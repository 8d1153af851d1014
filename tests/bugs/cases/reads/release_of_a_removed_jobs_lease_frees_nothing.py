"""A job is removed and created again while its last reader holds leases. That reader then releases
them, and is told True. Its node refuses its secret, so the memory stays leased for the whole TTL,
and the new job is Full while it has no object. In the control the reader releases first.
"""

# marks: open

import time

import leasehold
from tests.bugs import rig

KEYS, VALUE = [f"job/shard/{n}" for n in range(7)], bytes(rig.MiB)

node = rig.Node(32, **rig.LEAN)
operator = node.client()
reader = node.client(secret=operator.create_job("job/", limit=8 * rig.MiB))
reader.put_many(dict.fromkeys(KEYS, VALUE), keep=True)
leases = reader.lease_many(KEYS)
if rig.CONTROL:
    reader.release_many(leases)
operator.remove_job("job/")
writer = node.client(secret=operator.create_job("job/", limit=8 * rig.MiB))
said = reader.release_many(leases)
time.sleep(2)
results = writer.put_many(dict.fromkeys(KEYS, VALUE), keep=True, return_exceptions=True)
full = sum(isinstance(each, leasehold.Full) for each in results)
leased = node.stats()["leased_bytes"] // rig.MiB
rig.verdict(
    full > 0,
    f"2 s after a release that gave {said}, {leased} MiB were leased and {full} puts were Full",
)
