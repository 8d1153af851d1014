"""A machine is lost, and comes back empty. Its partner crashes before it has refilled it, so the
new node has the only whole copy of the newest writes. That machine is lost again, and the partner
starts on its segment. Looks for kept keys that are not served. --control: it only crashes.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 64, repair_rate="64KiB", **rig.LEAN)
lost, partner, *_ = cluster.nodes
tag = cluster.tags()(0, 1)
stored = rig.keep_all(cluster.c, [f"{tag}old{i}" for i in range(100)], 100_000)
lost.lose()
lost.start(wait=False)
rig.until(lambda: "serving, but not ready" in lost.logged(), 40, "its return")
cluster.until(lambda view: view["copies_missing"] and all(m["up"] for m in view["members"]))
partner.kill()
client = cluster.client(timeout=20)
stored |= rig.keep_all(client, [f"{tag}new{i}" for i in range(10)], 100)
lost.kill() if rig.CONTROL else lost.lose()
for node in cluster.nodes:
    node.settings["repair_rate"] = None
lost.start(wait=False)
partner.start(wait=False)
counts = rig.tally(client, stored)
rig.verdict(counts["right"] < len(stored), f"kept keys: {dict(counts)}; {cluster.brief()}")
