"""Two nodes were started on wrong segments, and the operator follows the runbook. One node is
down for a few seconds at step 3, and someone runs `leasehold ls`. `recover` then erases
the keys that the right segments were to bring back. --control leaves out the `ls`.
"""

import time

from tests.bugs import rig

from ._wrong import recover_and_judge, start_two_on_wrong_segments

cluster = rig.Cluster(4, 32, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(3000)], 200)
for node, segment in start_two_on_wrong_segments(cluster).items():
    cluster.add(wait=False, segment=segment, host=node.host)
rig.until(lambda: all(node.is_ready() for node in cluster.nodes[4:]), 60, "step 2")
away = cluster.nodes[-1]
away.stop()
time.sleep(2)
if not rig.CONTROL:
    cluster.cli("ls").check_returncode()
recover_and_judge(cluster, stored, lambda: away.start(wait=False))
