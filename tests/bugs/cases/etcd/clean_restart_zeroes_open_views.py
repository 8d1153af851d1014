"""A clean stop of a node without --segment (the default, and the Slurm recipe) turns its readers'
open views to zeros.

A rolling restart that waits for `ready`, while a client holds an array over a view, under an
unexpired, unreleased lease.
--control kills each node instead (SIGKILL), which leaves the view intact.
"""

import numpy as np

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(2, 128, segment=None, **rig.LEAN)
nodes = cluster.nodes
client = cluster.client()
client.put("shard", np.ones(1 << 18, np.float32).tobytes(), keep=True)
lease = client.lease("shard")
opened = lease.view()
if not (opened.zero_copy):
    rig.setup_failed("no shared memory")
array = np.frombuffer(opened, np.float32)
before = array.sum()
for node in nodes:
    node.kill() if rig.CONTROL else node.stop()
    node.start()
after, left = array.sum(), lease.remaining
if not (left > 0):
    rig.setup_failed("the lease has expired")
try:
    opened.check()
except lh.Error as error:
    rig.say("view.check():", error)
rig.verdict(
    after != before,
    f"the array's sum was {before:.0f} and is {after:.0f}, with {left:.0f} s of its lease left",
)
