"""A consumer releases its reads of reads=k objects just after the node that served them has
crashed. The nodes then restart in turn, and the objects allow one read too many. --control releases
before the crash.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, **rig.LEAN)
reads_of = {f"rollout/{i}": 100 if i % 4 == 0 else 2 for i in range(120)}
for key, reads in reads_of.items():
    cluster.c.put(key, b"rollout", reads=reads)

with cluster.client(transport="tcp") as consumer:
    leases = consumer.lease_many([*reads_of])
    if not all(lease.read() for lease in leases):
        rig.setup_failed("the first reads failed")
    if rig.CONTROL:
        consumer.release_many(leases)
        time.sleep(0.5)
    cluster.nodes[0].kill()
    consumer.release_many(leases)
    consumer.put_many({f"after/{i}": b"" for i in range(20)})
cluster.nodes[0].start()
cluster.settle(quiet=0.3)
for node in cluster.nodes[1:]:
    node.stop()
    node.start()
    cluster.settle(quiet=0.3)

client, delivered = cluster.client(), dict.fromkeys(reads_of, 1)
while keys := [key for key in delivered if client.contains(key)]:
    for key, value in zip(keys, client.get_many(keys), strict=True):
        delivered[key] += value is not None
wrong = sum(delivered[key] != reads for key, reads in reads_of.items())
rig.verdict(
    wrong, f"{wrong} of {len(reads_of)} objects were not read exactly as often as they allow"
)
