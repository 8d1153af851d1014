"""Kept objects with two copies fill the object tables, and one node of three crashes. The first
`remove_prefix` of a few keys then finds no slot for its range tombstones, and is `Unavailable`.
--control: the tables are two thirds full.
"""

# marks: open

import itertools
import time

import leasehold
from tests.bugs import rig

from . import _held

cluster = rig.Cluster(3, 32, max_objects=20000, **rig.LEAN)
client = cluster.client()
rig.keep_all(client, [f"other/{i}" for i in range(10)], 100)
for batch in range(30) if rig.CONTROL else itertools.count():
    if rig.fill(client, (f"job/{batch}/{i}" for i in range(1000)), b"x", keep=True) > 900:
        break
rig.say("objects:", [each["objects"] for each in cluster.stats()])

cluster.nodes[0].kill()
_held.await_down(cluster, cluster.nodes[0])
time.sleep(2)
try:
    rig.verdict(False, f"it removed {client.remove_prefix('other/')} keys")
except leasehold.Unavailable as error:
    rig.verdict(True, str(error))
