"""Both holders of a group stop. Some of its keys are overwritten or removed, and so many are added
that the merge fits on no node. Each key must read as it was last written, and objects with `reads`
must be consumed once, which makes room. --control: the merge fits.
"""

from tests.bugs import rig

cluster = rig.Cluster(4, 16, **rig.LEAN)
c, tag, count = cluster.c, cluster.tags()(2, 3), 200 if rig.CONTROL else 600
rollouts = {key: rig.padded(key, 16 * rig.KiB) for key in (f"{tag}r/{i}" for i in range(count))}
c.put_many(rollouts, reads=1)
kept = rig.keep_all(c, [f"{tag}{kind}/{i}" for kind in "abc" for i in range(30)], 100)
for node in cluster.nodes[2:]:
    node.kill()
kept |= rig.keep_all(c, [f"{tag}a/{i}" for i in range(count)], 16 * rig.KiB)
removed = rig.keep_all(c, [f"{tag}b/{i}" for i in range(30)], 200)
c.remove_many([*removed])
kept |= dict.fromkeys(removed)
for node in cluster.nodes[2:]:
    node.start(wait=False)
if not rig.CONTROL:
    rig.until(lambda: cluster.view()["partitions_no_room"], 40, "a merge with no room")
reader = cluster.client(timeout=30)
counts = rig.tally(reader, kept) + rig.tally(reader, rollouts)
if set(counts) == {"right"}:
    cluster.settle()
    counts += rig.tally(reader, kept | dict.fromkeys(rollouts))
rig.verdict(set(counts) != {"right"}, f"{dict(counts)}; {cluster.brief()}")
