"""A reader enters its leases on reads=1 values in an ExitStack, reads them, and ends them with one
release_many, which gives true. It then stores a result as large. The leases go on renewing
themselves until the `with` ends, so the put is Full. The control calls each lease's release().
"""

import contextlib

import leasehold
from tests.bugs import rig

node = rig.Node(32, lease_ttl="2s", **rig.LEAN)
client = node.client()
keys = [f"rollout/{n}" for n in range(5)]
client.put_many(dict.fromkeys(keys, bytes(4 * rig.MiB)), reads=1)
with contextlib.ExitStack() as stack:
    leases = [stack.enter_context(lease) for lease in client.lease_many(keys)]
    values = [lease.read() for lease in leases]
    released = (
        all(each.release() for each in leases) if rig.CONTROL else client.release_many(leases)
    )
    try:
        client.put("result", b"".join(values), keep=True, wait=6)
    except leasehold.Full as error:
        rig.verdict(True, f"the release gave {released}, and three TTLs later: {error}")
rig.verdict(False, "the put found room")
