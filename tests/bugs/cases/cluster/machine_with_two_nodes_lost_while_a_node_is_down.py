"""One node is down with its segment intact, and ONE machine that runs two nodes is lost. Data is
erased.

Three machines run two nodes each. Two copies, segments, default settings. B1 (on Y) is stopped,
as in a rolling restart. Machine X dies, comes back empty, and B1 starts again. If X's nodes are
neighbours in the ring of pings, and neither is the editor, they are killed at the same instant,
since the second is then noticed 0.7 s later. Otherwise the second dies once the first has been
replaced. It shows the bug in about five runs of six. one_lost_machine_counts_as_two.py has the
same cause, and no luck in it.
--control: the same, but the second node of X keeps its segment.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(6, 64, hosts="XXYYZZ", **rig.FEW_THREADS)
c = cluster.client()
keys = [f"k{i}" for i in range(6000)]
c.put_many({k: k.encode() for k in keys}, keep=True)
ring = [
    next(n for n in cluster.nodes if n.address == m["address"]) for m in cluster.view()["members"]
]
pairs = [(a, b) for a, b in zip(ring, ring[1:] + ring[:1], strict=False) if a.host == b.host]
a1, a2 = pairs[0] if pairs else cluster.nodes[:2]


def shared(n):
    return sum(n in chain and (a1 in chain or a2 in chain) for chain in chains)


chains = cluster.chains()
b1 = max((n for n in cluster.nodes if n.host != a1.host), key=shared)
b1.stop()
if not cluster.until(lambda v: all(b1 not in chain for chain in cluster.chains())):
    rig.setup_failed("no failover")
editors = [s["address"] for s in cluster.stats() if s["cluster"]["editor"]]
at_once = bool(pairs and editors) and not {a1.address, a2.address} & set(editors)
a1.process.kill()
if not at_once and not cluster.until(lambda v: all(a1 not in chain for chain in cluster.chains())):
    rig.setup_failed("no failover")
a2.process.kill()
a1.lose()
a2.kill() if rig.CONTROL else a2.lose()
time.sleep(4)
rig.say(cluster.brief())
a1.start(wait=False), a2.start(wait=False)
time.sleep(3)
b1.start(wait=False)
if not cluster.until(lambda v: all(m["up"] for m in v["members"]) and v["copies_missing"] == 0, 60):
    rig.setup_failed(f"the cluster did not recover: {cluster.brief()}")
got = c.get_many(keys, return_exceptions=True)
lost = sum(value != key.encode() for key, value in zip(keys, got, strict=False))
rig.verdict(
    lost > 0,
    f"{lost} of {len(keys)} acknowledged keep=True keys lost after the loss of one machine "
    f"({rig.tally_results(got)}, lost_partitions={cluster.view()['lost_partitions']}, "
    f"at_once={at_once})",
)
