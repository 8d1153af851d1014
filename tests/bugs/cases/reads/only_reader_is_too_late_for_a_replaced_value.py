"""The only reader of a reads=1 object reads it under a lease, and works on it for longer than the
lease lasts. The producer puts the next value meanwhile. Looks for the reader being told to discard
what it read, which nobody else has had. --control: the work is short.
"""

import time

import leasehold
from tests.bugs import rig

node = rig.Node(32, lease_ttl="1s", **rig.LEAN)
client = node.client()
client.put("key", b"first", reads=1)
try:
    with client.lease("key") as lease:
        lease.read()
        node.client().put("key", b"second", reads=1)
        time.sleep(0 if rig.CONTROL else 2.5)
except leasehold.LeaseInvalid as error:
    rig.verdict(True, repr(error))
rig.verdict(False, "the reader has its value")
