"""A group whose old and new kept keys fit on no node together."""

from tests.bugs import rig


def stop_merge(cluster, removes=0):
    """Gives the keys that are stored, and the old ones that were removed during the outage."""
    tag, holders = cluster.tags()(2, 3), cluster.nodes[2:]

    def keep(lot):
        keys = [f"group/{tag}{lot}/{i}" for i in range(200 if rig.CONTROL else 600)]
        return [*rig.keep_all(cluster.client(timeout=40), keys, 16 * rig.KiB)]

    keys = keep("old")
    for node in holders:
        node.kill()
    keys += keep("new")
    cluster.c.put_many(dict.fromkeys(keys[:removes], b""))
    cluster.c.remove_many(keys[:removes])
    for node in holders:
        node.start(wait=False)
    if rig.CONTROL:
        cluster.settle()
    else:
        rig.until(lambda: cluster.view()["partitions_no_room"], 60, "a merge with no room")
    return keys[removes:], keys[:removes]


def count_filled_nodes(keys, size):
    """Begins such a merge on 10 nodes, with that many keys in each lot. Gives how many nodes come
    to hold more than one lot within 25 s, or 5 as soon as so many do."""
    cluster = rig.Cluster(10, 16, **rig.LEAN)
    holders = cluster.chains()[0]
    tag, client = cluster.tags()(*map(cluster.nodes.index, holders)), cluster.client(timeout=40)

    def keep(lot):
        count = keys // 3 if rig.CONTROL else keys
        rig.keep_all(client, [f"group/{tag}{lot}/{i}" for i in range(count)], size)

    def filled():
        return sum(each["objects"] > keys * 1.1 for each in cluster.stats())

    keep("old")
    for node in holders:
        node.kill()
    keep("new")
    for node in holders:
        node.start(wait=False)
    rig.until(lambda: filled() > 4, 25)
    return filled()
