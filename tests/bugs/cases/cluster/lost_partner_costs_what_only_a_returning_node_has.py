"""A node has plain keys that its partner has evicted, and goes down. Another prefix is listed, and
the partner's machine is lost, with its notes of what was called absent. Looks for the first node
dropping those keys as it returns. --control: the partner is not lost.
"""

# marks: open

from tests.bugs import rig

from ._sole_values import leave_on_a_dead_node

cluster = rig.Cluster(3, 16, lease_ttl="300s", rejoin_wait="10m", **rig.LEAN)
stored, (holder, partner) = leave_on_a_dead_node(cluster), cluster.nodes[:2]
if not rig.CONTROL:
    partner.lose()
    partner.start(wait=False)
holder.start()
cluster.settle()
counts = rig.tally(cluster.c, stored)
rig.allow_only(counts, "right", "missing")
rig.verdict(counts["missing"], f"keys that nobody had asked for: {dict(counts)}")
