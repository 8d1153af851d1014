"""A get of 4 MiB or more waits for seconds for a silent node, while another copy could serve it.

The reader's host has a node, so the value comes through a mirror. The node that has granted the
lease is paused before the fetch, and the others are slow to suspect it. The second get finds the
mirror whole, and during the third the value has been replaced. During the fourth, the other copy
is paused too at first. --control pauses no node.
"""

import threading
import time

from tests.bugs import rig

from ._hosts import cluster_with_one_near_node

SIZE = 24 * rig.MiB
LONGEST = 2.0
LONGEST_WITH_BOTH_PAUSED = 2.5


def get_through_a_pause(cluster, key, meanwhile=lambda other: None):
    """Gives the value, and the seconds from the pause."""
    holders, began = cluster.nodes[:2], []
    grants = [node.stats()["grants"] for node in holders]

    def allocate(size):
        if not began:
            granter, other = holders[:: 1 if holders[0].stats()["grants"] > grants[0] else -1]
            meanwhile(other)
            if not rig.CONTROL:
                granter.pause()
            began.append(time.monotonic())
        return bytearray(size)

    reader = cluster.client_on(2)
    [found] = reader.get_many([key], allocate=allocate)
    waited = round(time.monotonic() - began[0], 3)
    for node in holders:
        node.resume()
    cluster.settle()
    return found, waited


def pause_briefly(node):
    if not rig.CONTROL:
        node.pause()
        threading.Timer(0.6, node.resume).start()


def main():
    cluster = cluster_with_one_near_node(3, 256, suspect_after="5s", **rig.FEW_THREADS)
    key = cluster.tags()(0, 1) + "shard"
    first, second, third = (rig.value(name, SIZE) for name in ("first", "second", "third"))
    cluster.c.put(key, first, keep=True)
    gets = [get_through_a_pause(cluster, key) for _ in range(2)]
    if cluster.nodes[2].stats()["mirror_bytes"] < SIZE:
        rig.setup_failed("the value was not mirrored")
    cluster.c.put(key, second, keep=True)
    gets.append(get_through_a_pause(cluster, key, lambda _: cluster.c.put(key, third, keep=True)))
    cluster.c.put(key, first, keep=True)
    gets.append(get_through_a_pause(cluster, key, pause_briefly))
    values, waits = zip(*gets, strict=True)
    is_right = values[0] == values[1] == values[3] == first and values[2] in (second, third)
    is_quick = max(waits[:3]) < LONGEST and waits[3] < LONGEST_WITH_BOTH_PAUSED
    return is_right and is_quick, f"right: {is_right}, and the gets took {waits} s"


rig.run(main)
