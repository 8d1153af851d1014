"""While a member is down and not yet repaired, `drain` does not count its copies, and accepts a
drain that cannot fit.

Five nodes are 62% kept, so three cannot hold it all. One is killed, and another is drained 2 s
later. --control waits for the repair first, and is refused.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(5, 32, rejoin_wait="8s", **rig.LEAN)
nodes = cluster.nodes
rig.keep_all(cluster.client(), [f"k{i}" for i in range(int(5 * 32 * 256 / 2 * 0.62))], 4096)
nodes[-1].kill()
time.sleep(2)
if rig.CONTROL:
    cluster.settle()
done = cluster.cli("drain", "--no-wait", nodes[0].address)
time.sleep(20 if done.returncode == 0 else 0)
rig.verdict(
    done.returncode == 0,
    f"drain exited with {done.returncode} {done.stderr.strip()}; {cluster.brief()}",
)
