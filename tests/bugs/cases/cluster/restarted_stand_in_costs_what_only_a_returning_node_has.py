"""A node has plain keys that its partner has evicted, and goes down. Some are called absent. The
partner's machine is lost, and the stand-in then restarts on its segment. Looks for the first node
dropping any other key as it returns, or keeping one of those.
--control: the stand-in does not restart.
"""

from tests.bugs import rig

from ._sole_values import call_some_absent, leave_on_a_dead_node

cluster = rig.Cluster(3, 16, lease_ttl="300s", rejoin_wait="10m", **rig.LEAN)
stored, (holder, partner, stand_in) = leave_on_a_dead_node(cluster), cluster.nodes
stored |= call_some_absent(cluster, [*stored])
partner.lose()
if not rig.CONTROL:
    stand_in.stop()
    stand_in.start(wait=False)
partner.start(wait=False)
holder.start()
cluster.settle()
counts = rig.tally(cluster.c, stored)
rig.allow_only(counts, "right", "missing", "came back")
rig.verdict(counts["right"] < len(stored), f"after its return: {dict(counts)}")
