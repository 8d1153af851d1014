"""A taker holds 12 items of a queue with `copies=1`, and renews them only every few minutes. Their
node is restarted. Looks for items that another taker gets. --control leaves the restart out.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 64, lease_ttl="10m", **rig.FEW_THREADS)
queue = cluster.client_on(1).queue("job/rollouts", copies=1)
for _ in range(12):
    queue.put(b"held")
held = queue.take(12, at_least=12, wait=30)
queue.put(b"free")
if not rig.CONTROL:
    cluster.nodes[1].stop()
    cluster.nodes[1].start()
    cluster.settle()

other = cluster.client().queue("job/rollouts", copies=1)
first = other.take(13, wait=30)
values = first.values + other.take(13, wait=1).values
rig.verdict(values != [b"free"], f"beside {len(held)} held items, another taker got {values}")
