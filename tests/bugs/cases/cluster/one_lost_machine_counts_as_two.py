"""The loss of ONE machine that runs two nodes erases the whole, intact copy on another machine.

Machine X runs nodes A1 and A2, and machine Y runs B. Two copies, segments. No chain ever has two
copies on one machine. A1's process is killed, and so is B's (segments intact). Machine X is lost
and comes back empty. B starts again.
--control: A1 and A2 are on machines of their own, and A2's is the one that is lost.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, hosts=["W" if rig.CONTROL else "X", "X", "Y"], **rig.FEW_THREADS)
a1, a2, b = cluster.nodes
c = cluster.client()
keys = [f"k{i}" for i in range(4000)]
c.put_many({k: k.encode() for k in keys}, keep=True)


def crash(node):
    node.kill()
    if not cluster.until(lambda v: all(node not in chain for chain in cluster.chains())):
        rig.setup_failed("no failover")
    if any(len({n.host for n in chain}) < len(chain) for chain in cluster.chains()):
        rig.setup_failed("two copies share a machine")
    rig.say("killed", node.host, cluster.brief())


crash(a1)
crash(b)
for node in cluster.nodes:
    if node.host == "X":
        node.lose()
time.sleep(2)
a1.start(wait=False), a2.start(wait=False)
time.sleep(3)
b.start(wait=False)
if not cluster.settles():
    rig.setup_failed(f"the cluster did not become whole: {cluster.brief()}")
rig.say("whole again:", cluster.brief())
got = c.get_many(keys, return_exceptions=True)
lost = sum(value != key.encode() for key, value in zip(keys, got, strict=False))
rig.verdict(
    lost > 0,
    f"{lost} of {len(keys)} acknowledged keep=True keys lost after the loss of one machine "
    f"({rig.tally_results(got)}, lost_partitions={cluster.view()['lost_partitions']})",
)
