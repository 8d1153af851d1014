"""A node has plain keys that its partner has evicted, and goes down. Another prefix is listed, and
the partner restarts. Looks for the first node dropping those keys as it returns, or keeping any
that have missed meanwhile. --control: the partner does not restart.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 16, lease_ttl="300s", rejoin_wait="10m", **rig.LEAN)
c, tag, (holder, partner) = cluster.c, cluster.tags()(0, 1), cluster.nodes[:2]
stored = {key: rig.value(key, 9000) for key in (f"model/{tag}/{i}" for i in range(100))}
c.put_many(stored)
leases = cluster.client_on(0).lease_many([*stored])
rig.churn(c, 96)
c.remove_prefix("churn/")
if [node.stats()["objects"] for node in cluster.nodes] != [len(stored), 0, 0]:
    rig.setup_failed("the keys are not on one node alone")

holder.kill()
rig.until(lambda: not any(holder in chain for chain in cluster.chains()), 40, "the failover")
rig.until(lambda: not c.list("other/").partial, 40, "a whole listing")
missed = [*stored][:10]
if any(c.get_many(missed)):
    rig.setup_failed("a key was served while its node was down")
stored |= dict.fromkeys(missed)
if not rig.CONTROL:
    partner.kill()
    partner.start()
holder.start()
cluster.settle()
counts = rig.tally(c, stored)
rig.allow_only(counts, "right", "missing", "came back")
rig.verdict(counts["right"] < len(stored), f"after its return: {dict(counts)}")
