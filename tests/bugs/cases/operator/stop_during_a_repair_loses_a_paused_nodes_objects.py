"""A node with no segment has the only complete copies, since its partner is still being filled. It
is paused as `leasehold stop` asks. That reckons that one silent node of two copies cannot matter,
and goes ahead without `--force`. --control does not pause it.
"""

# marks: open

from tests.bugs import rig

settings = {"repair_rate": "1MiB", **rig.LEAN}
cluster = rig.Cluster(2, 32, each=lambda i: {} if i else {"segment": None}, **settings)
kept = rig.keep_all(cluster.c, [f"key/{i}" for i in range(3000)], 4000)
source, partner = cluster.nodes
partner.lose()
partner.start(wait=False)
rig.until(lambda: partner.stats()["objects"] > 0, 20, "the repair's start")
if not rig.CONTROL:
    source.pause()
stop = cluster.cli("stop")
source.resume()
if stop.returncode == 0:
    for node in cluster.nodes:
        node.process.wait(30)
    for node in cluster.nodes:
        node.start(wait=False, repair_rate=None)
    for node in cluster.nodes:
        node.is_ready(20)
    cluster.recover()
    cluster.settle()
counts = rig.tally(cluster.client(), kept)
rig.verdict(counts["right"] != len(kept), f"stop exited with {stop.returncode}; {dict(counts)}")
