"""Both holders of a group stop. Some of its keys are overwritten or removed, and so many are added
that the merge fits on no node. Each stored key must read as it was last written, and no removed one
may come back. --control: the merge fits.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
c, tag, count = cluster.c, cluster.tags()(2, 3), 200 if rig.CONTROL else 600
stored = rig.keep_all(c, [f"{tag}old/{i}" for i in range(count)], 16 * rig.KiB)
for node in cluster.nodes[2:]:
    node.kill()
stored |= rig.keep_all(c, [f"{tag}new/{i}" for i in range(count)], 16 * rig.KiB)
stored |= rig.keep_all(c, [f"{tag}old/{i}" for i in range(80)], 32 * rig.KiB)
removed = [f"{tag}old/{i}" for i in range(30)]
c.remove_many(removed)
for key in removed:
    del stored[key]
for node in cluster.nodes[2:]:
    node.start(wait=False)
if not rig.CONTROL:
    rig.until(lambda: cluster.view()["partitions_no_room"], 40, "a merge with no room")
counts = rig.tally(cluster.client(timeout=40), stored)
listed = cluster.cli("ls", f"{tag}old/")
rig.say(f"ls exits {listed.returncode}")
if not listed.returncode and set(listed.stdout.split()) != {k for k in stored if "old/" in k}:
    rig.verdict(True, "the listing is wrong")
gone = rig.tally(cluster.client(timeout=3), dict.fromkeys(removed))
rig.verdict(set(counts) != {"right"} or gone["came back"], f"{dict(counts)}; removed: {dict(gone)}")
