"""Where nodes differ in --lease-ttl, a live lease on one copy lets the other evict a reads=1
object.

Two nodes, with --lease-ttl 30s and 2s, as while that setting is being changed. No fault. A
client holds leases from the first for 5 s beside plain puts, and releases them unread. It then
reads the objects, as does a client whose nearest copy is the second.
--control gives both nodes 30s.
"""

import time

from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(2, 32, each=lambda i: {"lease_ttl": "2s" if i and not rig.CONTROL else "30s"})
nodes = cluster.nodes


first = cluster.client_on(0)
tag = cluster.tags()(0, 1)
keys = [f"rollout/{tag}/{i}" for i in range(100)]
first.put_many(dict.fromkeys(keys, bytes(10000)), reads=1)
leases = first.lease_many(keys)
if any(lease.node != nodes[0].address for lease in leases):
    rig.missed_moment("a slow lookup turned to the second node")
time.sleep(4)
for i in range(100):
    first.put(f"other/{i}", bytes(MiB))
for lease in leases:
    assert lease.remaining > 15
    lease.release_unread()
time.sleep(0.5)
rig.say("kept bytes:", [s["kept_bytes"] for s in first.stats()])
lost = sum(value is None for value in cluster.client_on(1).get_many(keys))
rig.say("the first copy has", sum(first.contains_many(keys)), "left")
rig.verdict(lost != 0, f"{lost} of {len(keys)} reads=1 objects that nobody had read were gone")
