"""A move of a chain's head drops the plain keys that only it has, though they are leased.

The tail has evicted them, and the head could not. An empty node joins, the head is drained, and
nothing more is put. The keys are listed before, and miss after. The control drains the tail.
"""

from tests.bugs import rig

cluster = rig.Cluster(2, 16, lease_ttl="300s", **rig.LEAN)
c, tag = cluster.c, cluster.tags()(0, 1)
stored = {key: rig.value(key, 9000) for key in (f"model/{tag}/{i}" for i in range(100))}
c.put_many(stored)
leases = cluster.client_on(0).lease_many([*stored])
if {lease.node for lease in leases} != {cluster.nodes[0].address}:
    rig.setup_failed("the head did not grant the leases")
rig.churn(c, 64)
c.remove_prefix("churn/")
if [node.stats()["objects"] for node in cluster.nodes] != [len(stored), 0]:
    rig.setup_failed("the tail has not evicted the keys")

listed = len(c.list("model/", 0, 1000).objects)
evictions = sum(s["evictions"] for s in cluster.stats())
cluster.add(memory="256MiB", wait=False)
drained = cluster.nodes[1 if rig.CONTROL else 0]
rig.until(lambda: cluster.cli("drain", drained.address).returncode == 0, 60, "the drain")
evictions = sum(s["evictions"] for s in cluster.stats()) - evictions
missing = rig.tally(c, stored)["missing"]
held = sum(lease.read() == data for lease, data in zip(leases, stored.values(), strict=True))
rig.verdict(
    missing,
    f"{missing} of {listed} listed keys miss after a drain, with {evictions} evictions "
    f"meanwhile; {held} are still leased",
)
