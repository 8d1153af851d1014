"""A node with kept values of copies=1 is down while a job removes 1,000 other prefixes. It returns
on its segment and says ready, but most of its values are then Unavailable for a whole timeout, and
for far longer. Every removal's mark is first sent to each of its 1,024 single partitions, at the
pace of a repair. Now and then `ready` is as late instead, and it passes. In the control nothing is
removed.
"""

import time
import warnings
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import leasehold
from tests.bugs import rig

from . import _stored

warnings.simplefilter("ignore", leasehold.PartialListing)
cluster = rig.Cluster(4, 1024, rejoin_wait="5m", **rig.LEAN)
node, values = cluster.nodes[2], _stored.store_on(cluster, 2, 1000)
client = cluster.client_on(0)
node.kill()
_stored.await_down(cluster)
for step in range(0 if rig.CONTROL else 1000):
    client.remove_prefix(f"job/step{step}/")
node.start(wait=False).await_ready(240)
time.sleep(2)
keys = [*values][::25]
with ThreadPoolExecutor(len(keys)) as pool:
    reads = sum(pool.map(lambda key: rig.tally(client, {key: values[key]}), keys), Counter())
rig.verdict(reads["right"] < len(keys), f"gets that began 2 s after ready: {dict(reads)}")
