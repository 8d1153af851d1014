"""A node has plain keys that its partner has evicted, and goes down. The partner's machine is lost,
and the stand-in then restarts on its segment. Looks for the first node dropping those keys as it
returns. --control: the stand-in does not restart.
"""

# marks: open

from tests.bugs import rig

from ._sole_values import leave_on_a_dead_node

cluster = rig.Cluster(3, 16, lease_ttl="300s", rejoin_wait="10m", **rig.LEAN)
stored, (holder, partner, stand_in) = leave_on_a_dead_node(cluster), cluster.nodes
partner.lose()
if not rig.CONTROL:
    stand_in.stop()
    stand_in.start(wait=False)
partner.start(wait=False)
holder.start()
cluster.settle()
counts = rig.tally(cluster.c, stored)
rig.allow_only(counts, "right", "missing")
rig.verdict(counts["missing"], f"after its return: {dict(counts)}")
