"""A put that one copy has no room for keeps the other copy's room from everyone, for all its wait.

Two nodes of 64 MiB hold one object of 8 MiB, which has a reader on each. A put of 60 MiB waits. The
first node's reader releases, and the other keeps its lease. Rollouts of 1 MiB should go on to use
the 56 MiB that were free all along. --control releases before the put begins.
"""

import threading
import time

import leasehold as lh
from tests.bugs import rig
from tests.bugs.rig import MiB

cluster = rig.Cluster(2, 64, lease_ttl="120s", **rig.FEW_THREADS)
cluster.settle()
client = cluster.client()
client.put("hot", bytes(8 * MiB))
brief, lasting = (cluster.client_on(number).lease("hot") for number in cluster.members())
if brief.node == lasting.node:
    rig.missed_moment("both leases came from one node")

if rig.CONTROL:
    brief.release()
large = ("shard", bytes(60 * MiB))
threading.Thread(target=cluster.client().put, args=large, kwargs={"wait": 60}, daemon=True).start()
time.sleep(0.5)
brief.release()
time.sleep(15)  # Far past the first trials, and past --stall-timeout.
for number in range(40):
    try:
        client.put(f"rollout/{number}", bytes(MiB), reads=1, wait=5)
    except lh.Full as error:
        rig.verdict(True, f"after {number} MiB, a rollout waited 5 s and was Full: {error}")
rig.verdict(False, "40 MiB of rollouts were stored beside the waiting put")
