"""A queue with `copies=1` has 12 items on one node, which is stopped. Looks for statistics that
leave them out and give no sign of it. --control leaves the node running.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(3, 32, **rig.FEW_THREADS)
writer = cluster.client_on(1).queue("job/rollouts", copies=1)
for _ in range(12):
    writer.put(b"rollout")
if not rig.CONTROL:
    cluster.nodes[1].stop()
    cluster.until(lambda view: view["single_partitions_unavailable"])
stats = cluster.client(timeout=30).queue("job/rollouts", copies=1).stats()
rig.verdict(stats["ready"] < 12 and not stats.get("partial"), f"{stats['ready']} of 12 are ready")
