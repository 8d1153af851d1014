"""Both holders of a group stop, more of its keys are put on the other two nodes, and the holders
return. No node has room for both lots. Looks for a listing that fails. --control: the merge fits.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
tag, holders = cluster.tags()(2, 3), cluster.nodes[2:]


def keep(lot):
    keys = [f"{tag}{lot}/{i}" for i in range(200 if rig.CONTROL else 600)]
    return rig.keep_all(cluster.client(timeout=40), keys, 16 * rig.KiB)


stored = keep("old")
for node in holders:
    node.kill()
stored |= keep("new")
for node in holders:
    node.start(wait=False)
if rig.CONTROL:
    cluster.settle()
else:
    rig.until(lambda: cluster.view()["partitions_no_room"], 60, "a merge with no room")
listed = cluster.cli("ls", tag)
keys = listed.stdout.split()
rig.verdict(
    listed.returncode or sorted(keys) != sorted(stored),
    f"ls exits {listed.returncode} with {len(keys)} keys: {listed.stderr.strip()}",
)
