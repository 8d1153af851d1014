"""A queue with `copies=1` has 12 items on one node, and has never had a taker. The node is
restarted as the runbook says. Looks for items that say `redelivered` at their first delivery.
--control leaves the restart out.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 64, lease_ttl="5s", **rig.FEW_THREADS)
rollouts = cluster.client_on(1).queue("job/rollouts", copies=1)
for number in range(12):
    rollouts.put(b"rollout %d" % number)

if not rig.CONTROL:
    cluster.nodes[1].stop()
    cluster.nodes[1].start()
    cluster.settle()

batch = cluster.client().queue("job/rollouts", copies=1).take(12, at_least=12, wait=40)
if len(batch) < 12:
    rig.setup_failed(f"only {len(batch)} items came")
again = sum(batch.redelivered)
rig.verdict(again > 0, f"{again} of 12 items said redelivered at their first delivery")
