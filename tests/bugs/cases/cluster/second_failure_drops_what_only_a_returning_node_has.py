"""A node has plain keys that its partner has evicted, and goes down. Another prefix is listed, and
the partner restarts. Looks for the first node dropping those keys as it returns, or keeping any
that have missed meanwhile. --control: the partner does not restart.
"""

from tests.bugs import rig

from ._sole_values import leave_on_a_dead_node

cluster = rig.Cluster(3, 16, lease_ttl="300s", rejoin_wait="10m", **rig.LEAN)
stored, (holder, partner) = leave_on_a_dead_node(cluster), cluster.nodes[:2]
missed = [*stored][:10]
if any(cluster.c.get_many(missed)):
    rig.setup_failed("a key was served while its node was down")
stored |= dict.fromkeys(missed)
if not rig.CONTROL:
    partner.kill()
    partner.start()
holder.start()
cluster.settle()
counts = rig.tally(cluster.c, stored)
rig.allow_only(counts, "right", "missing", "came back")
rig.verdict(counts["right"] < len(stored), f"after its return: {dict(counts)}")
