"""Default settings. Small plain objects pass through three nodes and fill their object tables. B's
process crashes, the traffic goes on, and then one machine (A) is lost. B restarts on its whole
segment. One lost machine must cost nothing, but kept keys are gone. --control: the plain objects
are 4 KiB, so the tables are not crowded.
"""

import time

from tests.bugs import rig

k = rig.Cluster(3, 16)
a, b, _ = k.nodes
expected = {f"kept/{i}": rig.value(f"kept/{i}") for i in range(3000)}
k.c.put_many(expected, keep=True)
SIZE, BATCH = (4096, 200) if rig.CONTROL else (8, 10_000)


def traffic(first, batches):
    for n in range(first, first + batches):
        k.c.put_many({f"reward/{n}/{i}": bytes(SIZE) for i in range(BATCH)}, return_exceptions=True)


traffic(0, 50)
rig.say("objects:", [node.stats()["objects"] for node in k.nodes], rig.tally(k.c, expected))
b.kill()
first, killed = 50, time.time()
while time.time() < killed + 5:  # It must outlast the failover, however fast the machine.
    traffic(first, 10)
    first += 10
time.sleep(2)
rig.say(k.brief(), rig.tally(k.c, expected))
a.lose()
b.start(wait=False)
a.start(wait=False)
time.sleep(2)
rig.until(
    lambda: k.view()["partitions_unavailable"] == 0 and all(m["up"] for m in k.view()["members"]),
    40,
    "recovery",
)
rig.say(k.brief())
counts = rig.tally(k.c, expected)
rig.verdict(
    "missing" in counts,
    f"{counts.get('missing', 0)} of {len(expected)} kept keys lost with one machine: {counts}",
)
