"""A reader leases reads=1 objects and reads them. While their node is down, it gives them back with
release_unread, and exits. To the node's next process it looks like a reader that crashed, so the
objects must stay kept. --control: it gives them back first.
"""

import time

from tests.bugs import rig

TTL = 3
node = rig.Node(16, lease_ttl=f"{TTL}s", **rig.FEW_THREADS)
stored = {f"rollout/{i}": rig.value(f"r{i}", 20_000) for i in range(100)}
with node.client(timeout=1) as reader:
    reader.put_many(stored, reads=1)
    leases = reader.lease_many([*stored])
    if [lease.read() for lease in leases] != [*stored.values()]:
        rig.setup_failed("the first reads failed")
    reader.contains("anything")
    if not rig.CONTROL:
        node.stop()
    for lease in leases:
        lease.release_unread()
if rig.CONTROL:
    node.stop()
node.start()
time.sleep(TTL + 2)
rig.squeeze(node.client())
counts = rig.tally(node.client(), stored)
rig.verdict(counts["right"] < len(stored), f"once the node had been full: {dict(counts)}")
