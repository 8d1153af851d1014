"""A machine goes for good. Reads of its values with one copy must fail, as down and then as lost,
and never miss. Puts, removals, weights and other values go on, and the cluster heals by itself.
"""

import numpy as np

from leasehold import weights
from tests.bugs import rig

from . import _values

cluster = rig.Cluster(3, 32, rejoin_wait="15s", **rig.LEAN)
c, writer = cluster.c, cluster.client_on(0)
lost, others = _values.put_on(cluster, 0, 100), _values.put_on(cluster, 1, 100)
_values.put(writer, 10, "old/")
others[writer.put_under("job/", b"both", keep=True)] = b"both"
cluster.nodes[0].lose()
early = _values.fates(c, lost)
others |= _values.put(writer, 10)
c.remove_prefix("old/")
for step in range(3):
    weights.publish(c, "model", {"w": np.full(4, step)}, step=step)
is_awaited = cluster.view()["lost_single_partitions"] == 0
cluster.until(lambda view: view["lost_single_partitions"], 40)
view = cluster.settle()
late = _values.fates(c, lost)
page = c.list("job/")
seen = {
    "early": set(early) <= {"only_copy_down", "lost"},
    "weights": is_awaited,
    "late": late == {"lost": 100},
    "others": _values.fates(c, others) == {"whole": len(others)},
    "listed": not page.partial and {each.key for each in page.objects} == set(others),
    "counted": view["lost_single_partitions"] > 0 and view["lost_partitions"] == 0,
    "healed": view["single_partitions_unavailable"] == 0,
}
rig.verdict(not all(seen.values()), f"{seen}, after {early} and {late}")
