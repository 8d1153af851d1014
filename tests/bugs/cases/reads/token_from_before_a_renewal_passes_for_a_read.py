"""A rival consumes a `reads=1` value while a view of it is open, and the client renews that lease
by itself. A release by the token from before then gives true, so both readers think they had it.
--control: the view is too short for a renewal.
"""

import time

from tests.bugs import rig

node = rig.Node(32, lease_ttl="6s")
client, rival = node.client(), node.client()
client.put("key", b"value", reads=1)
lease = client.lease("key")
token = lease.token
if rival.get("key") != b"value":
    rig.setup_failed("the rival did not get the value")
with lease.view():
    time.sleep(0 if rig.CONTROL else 3.5)
lease.read()
counted = client.release(token)
rig.verdict(counted, f"the second reader's release gave {counted}")
