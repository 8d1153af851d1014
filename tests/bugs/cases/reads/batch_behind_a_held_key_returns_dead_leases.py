"""lease_many(wait=) has a reads=1 key whose reader has crashed, and waits for the TTL as the
documents advise. Its leases of the plain keys are not renewed meanwhile, and are dead when it
returns. --control: the key is missing for as long, and is then put.
"""

import threading

import leasehold as lh
from tests.bugs import rig

TTL = 4
node = rig.Node(64, lease_ttl=f"{TTL}s")
client = node.client()
client.put("shard", b"value")
if rig.CONTROL:
    threading.Timer(TTL + 0.75, lambda: node.client().put("rollout", b"value", reads=1)).start()
else:
    client.put("rollout", b"value", reads=1)
    source = (
        "import leasehold,os,sys; l = leasehold.Client(sys.argv[1]).lease('rollout'); os._exit(0)"
    )
    rig.python(source, node.address).wait()
leases = client.lease_many(["shard", "rollout"], wait=2 * TTL)
left = [round(each.remaining, 1) for each in leases]
try:
    client.read_many(leases, [bytearray(5), bytearray(5)])
except lh.Error as error:
    rig.verdict(True, f"the leases came with {left} s left: {error!r}")
rig.verdict(False, f"the leases came with {left} s left")
