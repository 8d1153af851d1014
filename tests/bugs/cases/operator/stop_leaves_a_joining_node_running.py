"""A node that has yet to be admitted outlives `leasehold stop`, and becomes the whole cluster. Here
it is kept waiting by an address that leads nowhere.

--control lets it join first.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
late = cluster.add(wait=False, advertise=None if rig.CONTROL else rig.free_address())
rig.until(lambda: "no other member has reached" in late.logged() or late.is_ready(0), 40, "a start")
cluster.cli("stop").check_returncode()
rig.until(lambda: not any(node.running for node in cluster.nodes), 15)
codes = [node.process.poll() for node in cluster.nodes]
rig.verdict(codes != [0] * 4, f"exit codes: {codes}")
