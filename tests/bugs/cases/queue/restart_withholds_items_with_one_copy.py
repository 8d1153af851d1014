"""A queue with `copies=1` has 12 items on one node, which nobody has ever taken. The node is
restarted as the runbook says, and is ready again in a few seconds. The cluster is whole.
Looks for items that no take is given in the next 10 s, and that `stats` counts as taken.
--control keeps two copies of each item.
"""

# marks: open

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, **rig.FEW_THREADS)
options = {"copies": 2 if rig.CONTROL else 1}
rollouts = cluster.client_on(1).queue("job/rollouts", **options)
for number in range(12):
    rollouts.put(b"rollout %d" % number)

cluster.nodes[1].stop()
cluster.nodes[1].start()
cluster.settle()
cluster.until(lambda view: not view["single_partitions_unavailable"])

began = time.monotonic()
queue = cluster.client().queue("job/rollouts", **options)
first = queue.take(12, at_least=12, wait=10)
stats = queue.stats()
rest = len(first) < 12 and queue.take(12 - len(first), at_least=12 - len(first), wait=40)
rig.verdict(
    len(first) < 12,
    f"a take got {len(first)} of 12 items in 10 s, and stats said {stats['taken']} taken and "
    f"{stats['ready']} ready; {len(first) + len(rest or [])} had come after "
    f"{time.monotonic() - began:.0f} s",
)
