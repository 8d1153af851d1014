"""A node has plain keys that its partner has evicted, and goes down. The partner's machine is lost.
The stand-in fills a second copy, which takes over while the stand-in restarts. Looks for the first
node dropping those keys as it returns, or keeping one that was called absent.
--control: the stand-in does not restart.
"""

from tests.bugs import rig
from tests.recorder.layout import partition

from ._sole_values import call_some_absent, leave_on_a_dead_node

cluster = rig.Cluster(4, 16, lease_ttl="300s", rejoin_wait="10m", **rig.LEAN)
tag, (holder, partner) = cluster.tags()(0, 1), cluster.nodes[:2]
stored = leave_on_a_dead_node(cluster)
stored |= call_some_absent(cluster, [*stored])
stand_in = cluster.chains()[partition(tag)][1]
partner.lose()
stored |= rig.keep_all(cluster.client(timeout=40), [f"new/{tag}"], 100)
if not rig.CONTROL:
    stand_in.kill()
    rig.until(lambda: stand_in not in cluster.chains()[partition(tag)], 40, "the failover")
    stand_in.start(wait=False)
partner.start(wait=False)
holder.start()
cluster.settle()
counts = rig.tally(cluster.c, stored)
rig.allow_only(counts, "right", "missing", "came back")
rig.verdict(counts["right"] < len(stored), f"after its return: {dict(counts)}")
