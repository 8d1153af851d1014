"""A read under a live lease raises LeaseInvalid if its node takes a second to greet the first fetch
connection, as it does when thousands of clients come at once.

The node pauses for 2 s. --control has read before, so that the connection is open.
"""

import threading

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

node = rig.Node(16, **rig.LEAN)
client = node.client(transport="tcp")
client.put("value", bytes(MiB))
lease = client.lease("value")
if rig.CONTROL:
    lease.read()
node.pause()
threading.Timer(2, node.resume).start()
try:
    rig.verdict(lease.read() != bytes(MiB), "the read waited for the node")
except lh.LeaseInvalid as error:
    rig.verdict(True, error)
