"""A client polls a listing while every node is killed and started again. It picks up a map in which
no chain has a copy, and from then on each of its listings is empty and partial, though the cluster
is whole. --control has it make one other call once the cluster is whole.
"""

# marks: cores=2

import threading
import time
import warnings

import leasehold
from tests.bugs import rig

warnings.simplefilter("ignore", leasehold.PartialListing)
cluster = rig.Cluster(3, 64, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"rollout/{i}" for i in range(100)], 100)
pollers = [cluster.client(transport="tcp") for _ in range(4)]
polling = True


def poll(client):
    while polling:
        rig.until(lambda: client.list("rollout/"), 1)
        time.sleep(0.05)


threads = [threading.Thread(target=poll, args=(client,)) for client in pollers]
for thread in threads:
    thread.start()
time.sleep(0.5)
for node in cluster.nodes:
    node.kill()
for node in cluster.nodes:
    node.start(wait=False)
cluster.settle()
time.sleep(3)
polling = False
for thread in threads:
    thread.join()
if rig.CONTROL:
    for client in pollers:
        client.contains("anything")
pages = [client.list("rollout/") for client in pollers]
stuck = [len(page.objects) for page in pages if page.partial or len(page.objects) != len(stored)]
rig.verdict(
    stuck, f"{len(stuck)} of 4 clients still get partial listings, with {stuck} of 100 keys"
)
