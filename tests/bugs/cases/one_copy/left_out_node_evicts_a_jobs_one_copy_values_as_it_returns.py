"""A job holds a tenth of its limit in plain values with `copies=1`, all on one node. That node gets
a tenth of its time for 80 s, and is left out. Its values must stay, however long that lasts. Looks
for values that are gone once it is back. In the control the same values belong to no job.
"""

# marks: open

import signal
import time

from tests.bugs import rig

COUNT, SIZE = 200, 16 * rig.KiB

cluster = rig.Cluster(4, 64, rejoin_wait="5s", **rig.LEAN)
c, node = cluster.c, cluster.nodes[0]
if not rig.CONTROL:
    c.create_job("job/", limit=16 * rig.MiB)
keys = [c.put_under("job/", bytes(SIZE), copies=1, near="h0") for _ in range(COUNT)]


def is_up():
    members = cluster.nodes[1].stats()["cluster"]["members"]
    return any(each["up"] for each in members if each["address"] == node.address)


def stall(seconds):
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        node.send(signal.SIGSTOP)
        time.sleep(0.09)
        node.resume()
        time.sleep(0.01)


stall(80)
if is_up():
    rig.missed_moment("the node was not left out")
rig.until(is_up, 30, "the node's return")
lost = cluster.settle()["lost_single_partitions"]
left = sum(each is True for each in c.contains_many(keys, return_exceptions=True))
rig.verdict(
    left < COUNT,
    f"{left} of {COUNT} values are left; the node evicted {node.stats()['evictions']}, "
    f"and {lost} single partitions were given up",
)
