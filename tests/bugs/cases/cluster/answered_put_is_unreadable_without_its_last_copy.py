"""The last copy answers puts, and is killed before the head hears of it. With no machine to spare,
the head can confirm them nowhere, so acknowledged puts are unavailable. --control: the head hears.
"""

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(2, 32, **rig.LEAN)
head, tail = cluster.chains()[0]
tag = cluster.tags()(cluster.nodes.index(head), cluster.nodes.index(tail))
writer = cluster.client(transport="tcp", timeout=4)  # With much less, only the head answers.
rig.until(lambda: not rig.fill(writer, map(str, range(50)), b"x"), 60, "puts to both nodes")
stored = rig.keep_all(cluster.c, [f"{tag}first"], 100)
if not rig.CONTROL:
    rig.drop_replies(tail, head.process.pid)
if not rig.fill(writer, [f"{tag}last"], b"value", keep=True):
    stored[f"{tag}last"] = b"value"
tail.kill()
counts = rig.tally(cluster.client(timeout=15), stored)
rig.verdict(counts["right"] < len(stored), f"acknowledged puts: {dict(counts)}")
