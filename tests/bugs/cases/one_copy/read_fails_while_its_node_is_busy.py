"""A node with values of one copy is held up until just after the map has it as down. Looks for
their reads to fail, or for those of a node that stays paused to wait out `timeout`.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from tests.bugs import rig

from . import _values

cluster = rig.Cluster(4, 32, rejoin_wait="10m", **rig.LEAN)
node, values = cluster.nodes[3], _values.put_on(cluster, 3, 20)
reader = cluster.client(timeout=60)


def is_marked_down(since):
    return f"{node.address} is down" in cluster.nodes[0].logged()[since:]


def read_while_it_is_paused(meanwhile):
    logged = len(cluster.nodes[0].logged())
    node.pause()
    with ThreadPoolExecutor(1) as pool:
        rig.until(lambda: is_marked_down(logged), 30, "the node to be marked down")
        began, fates = time.monotonic(), pool.submit(_values.fates, reader, values)
        time.sleep(0.3)
        meanwhile()
        return fates.result(), time.monotonic() - began


busy, took = read_while_it_is_paused(node.resume)
if busy != {"whole": 20} and took > 1.2:
    rig.missed_moment("the node was slow to return")
cluster.settle()
gone, took = read_while_it_is_paused(lambda: None)
rig.verdict(
    busy != {"whole": 20} or gone != {"only_copy_down": 20} or took > 30,
    f"{busy}; then {gone} after {took:.1f} s",
)
