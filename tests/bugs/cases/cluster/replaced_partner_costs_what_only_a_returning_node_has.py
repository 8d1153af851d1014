"""A node has plain keys that its partner has evicted, and goes down. Some are called absent. Then
the partner's machine is lost, fresh copies take puts, and the partner is forgotten. Looks for the
first node dropping any other key as it returns, or keeping one of those.
--control: the partner is not lost.
"""

from tests.bugs import rig

from ._sole_values import call_some_absent, leave_on_a_dead_node

cluster = rig.Cluster(5, 16, lease_ttl="300s", rejoin_wait="10m", **rig.LEAN)
tag, (holder, partner) = cluster.tags()(0, 1), cluster.nodes[:2]
ids = {each["address"]: each["id"] for each in cluster.view()["members"]}
stored = leave_on_a_dead_node(cluster)
stored |= call_some_absent(cluster, [*stored])
if not rig.CONTROL:
    partner.lose()
stored |= rig.keep_all(cluster.client(timeout=40), [f"new/{tag}/{i}" for i in range(20)], 100)
if not rig.CONTROL:
    cluster.cli("forget", ids[partner.address])
holder.start()
cluster.settle()
counts = rig.tally(cluster.c, stored)
rig.allow_only(counts, "right", "missing", "came back")
rig.verdict(counts["right"] < len(stored), f"after its return: {dict(counts)}")
