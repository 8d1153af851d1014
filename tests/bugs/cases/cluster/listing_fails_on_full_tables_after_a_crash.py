"""Three nodes have object tables that are nearly full of small kept objects, and one crashes. A
listing now waits for a checkpoint of each partition, whose pages do not fit, so it is Unavailable.
It has used the slots that removes need. --control: the tables are 70% full.
"""

import time

import leasehold
from tests.bugs import rig

k = rig.Cluster(3, 16, **rig.LEAN)
k.c.put_many({f"mine/{i}": b"x" for i in range(200)}, keep=True)
count = int(262_144 * 3 / 2 * (0.7 if rig.CONTROL else 0.95))
rig.say("refused:", rig.fill(k.c, (f"k{i}" for i in range(count)), bytes(8), keep=True))
rig.say("objects:", [s["objects"] for s in k.stats()])
k.nodes[0].kill()
time.sleep(3)
try:
    listed = len(list(k.client(timeout=15).scan("mine/")))
except leasehold.Error as error:
    listed = type(error).__name__
results = k.client(timeout=5).remove_many([f"k{i}" for i in range(500)], return_exceptions=True)
removes = dict(rig.tally_results(results))
k.nodes[0].start(wait=False)
healed = k.settles(30)
rig.say(k.brief())
rig.verdict(
    listed != 200 or "Unavailable" in removes or not healed,
    f"listing: {listed}; removes: {removes}; whole 30 s after the restart: {bool(healed)}",
)
