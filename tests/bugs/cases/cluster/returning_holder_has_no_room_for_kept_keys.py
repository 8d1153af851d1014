"""Two nodes, two copies, 80% full of kept objects. Both are stopped cleanly, two empty ones take
kept puts, and the first two start again with no room for those. The four have room for all, but
no node is without a part in the partitions, so their keys stay Unavailable.
--control: the first two are 40% full.
"""

from tests.bugs import rig

SIZE, PER_NODE = 16 * rig.KiB, 2048
k = rig.Cluster(4, 32, **rig.LEAN)
stopped, empty = k.nodes[:2], k.nodes[2:]
for node in empty:
    k.cli("drain", node.address).check_returncode()
count = int(PER_NODE * (0.4 if rig.CONTROL else 0.8))
old = rig.keep_all(k.c, [f"old/{i}" for i in range(count)], SIZE)
for node in stopped:
    node.process.terminate()
for node in stopped:
    node.process.wait()
for node in empty:
    k.cli("drain", "--undo", node.address).check_returncode()
new = rig.keep_all(k.client(), [f"new/{i}" for i in range(PER_NODE // 2)], SIZE)
for node in stopped:
    node.start(wait=False)
healed = k.settles(60)
rig.say(k.brief())
counts = rig.tally(k.client(timeout=3), old | new)
rig.verdict(
    not healed or counts["right"] < len(old | new),
    f"whole within 60 s: {bool(healed)}; kept keys: {dict(counts)}",
)
