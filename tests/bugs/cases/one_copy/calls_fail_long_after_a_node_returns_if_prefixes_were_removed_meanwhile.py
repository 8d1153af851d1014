"""A node with values of `copies=1` is down while another job removes 600 empty prefixes of its own.
The node returns on its segment, and the map has it as up. For much longer than the 10 s of a
`timeout`, reads of its values, and the other job's listings and removals, are still `Unavailable`.

--control makes the removals before the kill.
"""

import threading
import time
import warnings
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

from . import _spread

warnings.simplefilter("ignore", leasehold.PartialListing)
cluster = rig.Cluster(4, 512, **rig.FEW_THREADS)
node = cluster.nodes[1]
keys = _spread.held_by(cluster, node, _spread.spread(cluster, "first/", 2000, keep=True))
cluster.settle()


def remove_prefixes():
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(cluster.c.remove_prefix, (f"second/{i}/" for i in range(600))))


if rig.CONTROL:
    remove_prefixes()
node.kill()
killed = time.monotonic()
cluster.until(lambda view: view["single_partitions_unavailable"])
time.sleep(1)
if not rig.CONTROL:
    remove_prefixes()
node.start(wait=False)
cluster.until(lambda view: all(member["up"] for member in view["members"]))
back, failures, served = time.monotonic(), Counter(), {}
if cluster.view()["lost_single_partitions"]:
    rig.missed_moment("the removals outlasted --rejoin-wait")
time.sleep(1)  # Every node and client then knows that it is back.


def repeat(name, call):
    client = cluster.client()
    while time.monotonic() < back + 45:
        try:
            call(client)
            served[name] = round(time.monotonic() - back, 1)
            return
        except leasehold.Unavailable:
            failures[name] += 1


calls = {
    "get": lambda client: [client.get(key) for key in keys[::50]],
    "scan": lambda client: list(client.scan("second/")),
    "remove_prefix": lambda client: client.remove_prefix("second/"),
}
threads = [threading.Thread(target=repeat, args=each) for each in calls.items()]
for thread in threads:
    thread.start()
for thread in threads:
    thread.join()
rig.verdict(
    failures,
    f"down for {back - killed:.0f} s; calls that then failed: {dict(failures)}; "
    f"seconds until each worked: {served}",
)
