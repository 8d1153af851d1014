"""Two nodes were started on wrong segments, and then on the right ones. The operator starts the
wrong segments that `stat` asks for, and runs `recover`, which exits 0. Every kept key that a client
had looked for meanwhile is erased from the right segments. --control has no such client.
"""

import re
import time

from tests.bugs import rig

from ._wrong import recover_and_judge, start_two_on_wrong_segments

cluster = rig.Cluster(4, 32, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(3000)], 200)
wrong = start_two_on_wrong_segments(cluster)
named = rig.until(
    lambda: re.search("Older keys wait for .*", cluster.cli("stat").stdout), 10, "a wait"
)
for node, segment in wrong.items():
    if node.address in named[0]:
        cluster.add(wait=False, segment=segment, host=node.host)
cluster.until(lambda view: view["partitions_unavailable"] == 0)
time.sleep(3)
if not rig.CONTROL:
    rig.say(rig.tally(cluster.client(), stored))
recover_and_judge(cluster, stored)
