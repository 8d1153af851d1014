"""A reader leases reads=1 objects, reads them and crashes before it releases. Within the TTL the
nodes restart in turn. The objects then never become evictable.
--control: no restart.
"""

# marks: open

import time

from tests.bugs import rig

TTL = 8
READER = """
import os, sys, time, leasehold
held = leasehold.Client(sys.argv[1]).lease_many(sys.argv[2:])
assert all(lease.read() for lease in held)
time.sleep(0.5)
os._exit(0)
"""
cluster = rig.Cluster(3, 32, lease_ttl=f"{TTL}s", **rig.FEW_THREADS)
keys = [f"rollout/{i}" for i in range(100)]
cluster.c.put_many(dict.fromkeys(keys, bytes(20_000)), reads=1)
code, output = rig.user_program(READER, cluster.addresses, *keys)
if code != 0:
    rig.setup_failed(output)
read_at = time.monotonic()
for node in [] if rig.CONTROL else cluster.nodes:
    node.stop()
    node.start()
cluster.settle()
time.sleep(max(0, read_at + 2.5 * TTL - time.monotonic()))
kept = sum(each["kept_bytes"] for each in cluster.stats()) // 40_000
rig.verdict(kept, f"{kept} of {len(keys)} objects are still kept, long after their leases ended")
