"""In a rolling reboot, a node's partner crashes before the node is back. The node is `ready` with
nothing, so the partner's machine is rebooted next, which loses their keys.
--control: the partner does not crash.
"""

from tests.bugs import rig

cluster = rig.Cluster(6, 16, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(600)], 100)
chains = [tuple(chain) for chain in cluster.chains()]
first, partner = max(set(chains), key=chains.count)
first.lose()
if not rig.CONTROL:
    partner.kill()
cluster.until(lambda view: sum(m["up"] for m in view["members"]) == 4 + rig.CONTROL)
if not first.start(wait=False).is_ready(8):
    if not partner.running:
        partner.start(wait=False)
    first.await_ready()
partner.lose()
partner.start(wait=False).is_ready()
counts = rig.tally(cluster.client(), stored)
rig.verdict(counts["right"] < len(stored), f"kept keys: {dict(counts)}")
