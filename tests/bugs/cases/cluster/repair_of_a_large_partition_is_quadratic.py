"""A repair costs the square of a partition's objects, and holds up puts to other partitions for
seconds.

At the brief's scale (60 nodes of 15 million objects, two copies) each partition has 110,000
objects. Here a {tag} puts 220,000 into one partition. A node that holds it is lost, and the
figure is the processor time that the repair takes.
--control: as many keys with no tag, so that they spread over all partitions.
"""

import time

from tests.bugs import rig

N = 220_000
cluster = rig.Cluster(3, 64, max_objects="10000000", rejoin_wait="1s", **rig.FEW_THREADS)
c = cluster.client()
for i in range(0, N, 20_000):
    c.put_many(
        {f"g/{j}" if rig.CONTROL else f"g/{{tag}}/{j}": b"12345678" for j in range(i, i + 20_000)},
        keep=True,
    )
before = {s["address"]: s for s in cluster.stats()}
lost = max(cluster.nodes, key=lambda node: before[node.address]["objects"])
lost.lose()
if not cluster.until(lambda v: all(lost not in chain for chain in cluster.chains())):
    rig.setup_failed("no failover")
began, slowest, done = time.time(), 0, False
while not done and time.time() - began < 55:
    t = time.time()
    c.put_many({f"other{i}": b"x" for i in range(64)}, return_exceptions=True)
    slowest = max(slowest, time.time() - t)
    done = cluster.until(lambda v: v["copies_missing"] == 0, 0.05)
took = time.time() - began
cpu = sum(s["cpu_seconds"] - before[s["address"]]["cpu_seconds"] for s in cluster.stats())
copied = before[lost.address]["objects"]
rig.verdict(
    not done or cpu / copied > 35e-6,
    f"repair of {copied} objects of 8 bytes {'took' if done else 'was unfinished after'} "
    f"{took:.1f} s and {cpu:.1f} s of processor time "
    f"({cpu / copied * 1e6:.0f} us each); the slowest put of other keys took {slowest:.2f} s",
)
