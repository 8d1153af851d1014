"""A node that restarted a moment before `leasehold stop` outlives it, as the whole cluster.

--control lets it rejoin first.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
node = cluster.nodes[0]
node.kill()
node.start(wait=rig.CONTROL)
rig.until(lambda: node.logged().count("joining the cluster") == 2, 40, "the restart")
time.sleep(0.3)  # To the middle of the silent 660 ms for which it holds its first map back.
cluster.cli("stop").check_returncode()
rig.until(lambda: not any(each.running for each in cluster.nodes), 15)
codes = [each.process.poll() for each in cluster.nodes]
rig.verdict(codes != [0] * 4, f"exit codes: {codes}")
