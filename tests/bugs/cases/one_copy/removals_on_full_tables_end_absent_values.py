"""A node is away for longer than --rejoin-wait, and kept objects fill the others' tables. The job
removes a few of that node's keys in each partition, and two empty prefixes. The node returns on its
segment. Looks for kept values that are lost. --control: the tables are two thirds full.
"""

import contextlib
import itertools

import leasehold
from tests.bugs import rig

from . import _values

cluster = rig.Cluster(3, 32, rejoin_wait="2s", max_objects=20000, **rig.LEAN)
c, node, writer = cluster.c, cluster.nodes[0], cluster.client_on(0)
keys = []
for _ in range(20):
    keys += writer.put_many_under("job/", [b"v"] * 100, keep=True, copies=1)
keys = [*_values.held_by(node, cluster, dict.fromkeys(keys))]

node.kill()
if not cluster.until(lambda view: view["lost_single_partitions"]):
    rig.setup_failed("the wait did not end")
cluster.settle()
for batch in range(20) if rig.CONTROL else itertools.count():
    if rig.fill(c, (f"other/{batch}/{i}" for i in range(1000)), b"x", keep=True) > 900:
        break
cluster.client(timeout=2).remove_many(keys[::2], return_exceptions=True)
for prefix in ("job/a/", "job/b/"):
    with contextlib.suppress(leasehold.Unavailable):
        cluster.client(timeout=2).remove_prefix(prefix)
c.remove_prefix("other/")

node.start()
cluster.settle()
fates = _values.fates(c, dict.fromkeys(keys[1::2], b"v"))
rig.verdict([*fates] != ["whole"], f"{fates}")
