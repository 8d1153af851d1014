"""Eight nodes are stopped cleanly, 0.3 s apart, beside a job that only lists keys. The last two,
which share no partition, reboot. Kept keys are erased, though nothing was written.
--control: the job only gets keys.
"""

# marks: cores=2

import contextlib
import itertools
import threading
import time

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(8, 8, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(2000)], 1024)
chains = set(map(frozenset, cluster.chains()))
last = next(two for two in itertools.combinations(cluster.nodes, 2) if frozenset(two) not in chains)
over = threading.Event()


def job():
    client = cluster.client(timeout=0.3)
    while not over.wait(0.05):
        with contextlib.suppress(leasehold.Error):
            client.get_many([*stored]) if rig.CONTROL else client.list("k7")


threading.Thread(target=job, daemon=True).start()
for node in sorted(cluster.nodes, key=last.__contains__):
    node.stop()
    time.sleep(0.3)
over.set()
time.sleep(1)
for node in last:
    node.lose()
for node in cluster.nodes:
    node.start(wait=False)
cluster.recover()
lost = cluster.settle()["lost_partitions"]
counts = rig.tally(cluster.client(), stored)
rig.allow_only(counts, "right", "missing")
if counts["missing"] and not lost:
    rig.setup_failed("keys are missing, and no loss was counted")
rig.verdict(counts["right"] < len(stored), f"{dict(counts)}, lost_partitions {lost}")
