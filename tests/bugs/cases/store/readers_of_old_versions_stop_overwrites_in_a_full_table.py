"""Kept objects fill a shard's table. Readers hold 40 of them, and each is overwritten. The later
overwrites are `Full`. --control: each reader releases once its key has been overwritten.
"""

# marks: open

from tests.bugs import rig

c = rig.Node(16, max_objects="65536", **rig.LEAN).client()
keys = [f"{{one shard}}{i}" for i in range(4000)]
if not rig.fill(c, keys, b"old", keep=True):
    rig.setup_failed("the table is not full")
leases = c.lease_many(keys[:40])
refused = 0
for key, lease in zip(keys, leases, strict=False):
    refused += rig.fill(c, [key], b"new", keep=True)
    if rig.CONTROL:
        lease.release()
rig.verdict(refused, f"{refused} of 40 overwrites were refused")
