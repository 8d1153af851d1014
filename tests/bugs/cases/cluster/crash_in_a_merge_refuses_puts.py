"""Two of six nodes crash, and fresh copies take puts. The two return, and crash again while those
are being merged into them. Puts to their partitions now fail, though four nodes are up.
--control: they crash again only once the merge has ended.
"""

from tests.bugs import rig

k = rig.Cluster(6, 64, repair_rate="1MiB", rejoin_wait="10m", **rig.LEAN)
holders = k.chains()[0]
tag = k.tags()(*map(k.nodes.index, holders))


def crash():
    for node in holders:
        node.pause()
    for node in holders:
        node.kill()
    rig.until(lambda: k.view()["partitions_unavailable"], 40, "the outage")


def restart():
    for node in holders:
        node.start(wait=False)


def is_merging():
    chains = k.chains()
    return chains and all(chains[i] and chains[i][0] in holders for i in shared)


shared = [i for i, chain in enumerate(k.chains()) if set(chain) == set(holders)]
stored = rig.keep_all(k.c, [f"{tag}old/{i}" for i in range(100)], 100)
crash()
stored |= rig.keep_all(k.c, [f"{tag}new/{i}" for i in range(200)], 64 * rig.KiB)
restart()
k.settle() if rig.CONTROL else rig.until(is_merging, 40, "the merge")
crash()
newest = dict.fromkeys([*stored][::2], b"newest")
done = k.client().put_many(newest, keep=True, return_exceptions=True)
if refused := sum(isinstance(each, Exception) for each in done):
    rig.verdict(True, f"{refused} of {len(newest)} puts failed")
restart()
lost = k.settle()["lost_partitions"]
reads = rig.tally(k.client(), stored | newest)
rig.verdict(lost or reads["right"] < len(stored), f"{dict(reads)}, lost_partitions {lost}")
