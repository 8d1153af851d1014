"""A node has plain keys that its partner has evicted, and goes down. Some are called absent, and
then the partner's machine is lost. Looks for the first node dropping any other key as it returns,
or keeping one of those. --control: the partner is not lost.
"""

from tests.bugs import rig

from ._sole_values import call_some_absent, leave_on_a_dead_node

cluster = rig.Cluster(3, 16, lease_ttl="300s", rejoin_wait="10m", **rig.LEAN)
stored, (holder, partner) = leave_on_a_dead_node(cluster), cluster.nodes[:2]
stored |= call_some_absent(cluster, [*stored])
if not rig.CONTROL:
    partner.lose()
    partner.start(wait=False)
holder.start()
cluster.settle()
counts = rig.tally(cluster.c, stored)
rig.allow_only(counts, "right", "missing", "came back")
rig.verdict(counts["right"] < len(stored), f"after its return: {dict(counts)}")
