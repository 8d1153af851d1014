"""A node with values of one copy fails, comes back, and fails again before the removals that it has
missed are merged. Looks for `remove_prefix` to fail. --control lets that merge end first.
"""

import leasehold
from tests.bugs import rig

from . import _values

cluster = rig.Cluster(3, 32, rejoin_wait="10m", **rig.LEAN)
c, node, failures = cluster.c, cluster.nodes[0], []
_values.put(cluster.client_on(0), 10)


def remove_while_it_is_down():
    node.kill()
    cluster.until(lambda view: not all(member["up"] for member in view["members"]))
    try:
        c.remove_prefix("job/other/")
    except leasehold.Unavailable as error:
        failures.append(str(error))


for _ in range(4):
    remove_while_it_is_down()
    if failures:
        break
    node.start(wait=False)
    cluster.until(lambda view: all(member["up"] for member in view["members"]))
    if rig.CONTROL:
        cluster.settle()
rig.verdict(bool(failures), f"{failures}")
