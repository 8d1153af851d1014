"""With --max-objects reached by evictable objects, each put during one node's clean restart evicts
up to 64 objects on each copy, gains no slot by it, and may then be refused. --control: the same
puts with no restart.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(3, 64, max_objects="131072", **rig.FEW_THREADS)
cl = cluster.client()
for i in range(0, 220000, 2000):
    cl.put_many({f"k{j}": b"x" * 16 for j in range(i, i + 2000)})
before = sum(1 for _ in cl.scan("k"))
rig.say(cluster.brief())
if not rig.CONTROL:
    cluster.nodes[0].stop()
    time.sleep(1)
results = []
for i in range(40):
    results += cl.put_many({f"new{i}/{j}": b"x" * 16 for j in range(100)}, return_exceptions=True)
    time.sleep(0.1)
rig.say(rig.tally_results(results), cluster.brief())
if not rig.CONTROL:
    ready = cluster.nodes[0].start(wait=False).is_ready(30)
    rig.say("ready:", ready, "settled:", ready and cluster.settles(20), cluster.brief())
gone = before - sum(1 for _ in cl.scan("k"))
rig.verdict(
    gone > 2 * len(results) or "Full" in rig.tally_results(results),
    f"{len(results)} puts ended {rig.tally_results(results)}, "
    f"and {gone} of {before} objects went for them",
)
