"""remove_prefix gives up at once if a partition changes its head while the prefix's range tombstone
is on its way, though that can simply be written again.

Two nodes of five are lost, and new ones take their places. Eight threads meanwhile remove a prefix
that has no keys. --control loses no node.
"""

# marks: cores=2

import threading
import time
import warnings

import leasehold
from tests.bugs import rig

TIMEOUT = 20

warnings.simplefilter("ignore", leasehold.PartialListing)
cluster = rig.Cluster(5, 32, **rig.LEAN)
for node in [] if rig.CONTROL else cluster.nodes[3:]:
    node.kill()
removed, failed = [], []


def remove_again_and_again():
    client = cluster.client(timeout=TIMEOUT)
    while True:
        try:
            removed.append(client.remove_prefix("job/"))
        except leasehold.Unavailable as error:
            failed.append(error)


for _ in range(8):
    threading.Thread(target=remove_again_and_again, daemon=True).start()
for _ in range(2):
    cluster.add(wait=False)
    time.sleep(5)
rig.until(lambda: removed, 30, "a removal")
rig.say(*failed[:1])
rig.verdict(failed, f"{len(failed)} of {len(failed) + len(removed)} removals failed")
