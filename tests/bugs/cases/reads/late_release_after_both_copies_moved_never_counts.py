"""A reader reads reads=1 objects, and releases them after its leases have expired. Both of their
copies have been drained meanwhile. They are delivered again. --control drains neither.
"""

import time

from tests.bugs import rig

k = rig.Cluster(4, 16, lease_ttl="2s", **rig.LEAN)
tag = k.tags()(0, 1)
stored = {f"{tag}{i}": rig.value(f"v{i}") for i in range(50)}
k.c.put_many(stored, reads=1)
reader = k.client(transport="tcp")
leases = reader.lease_many([*stored])
if [lease.read() for lease in leases] != [*stored.values()]:
    rig.setup_failed("the first reads failed")
for node in [] if rig.CONTROL else k.nodes[:2]:
    k.cli("drain", node.address).check_returncode()
time.sleep(3)
reader.release_many(leases)
time.sleep(3)
counts = rig.tally(k.client(), dict.fromkeys(stored))
rig.verdict(counts["came back"], f"{dict(counts)}")
