"""A node hesitates for 0.15 s, which is no failure, just as a sampler opens a stream. The trainer
then publishes the next set. Later another node is killed, while the first is well.
Looks for a stream that fails, though the cluster is to keep every copy of its version.
--control has the node hesitate two seconds before the stream is opened.
"""

# marks: open, racing

import threading
import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

cluster = rig.Cluster(3, 200, **rig.LEAN)


def state(step):
    return {f"layer{i}": np.full(4 * rig.MiB, 16 * step + i, np.uint8) for i in range(12)}


sampler = cluster.client()
weights.publish(cluster.c, "policy", state(0))
weights.fetch(sampler, "policy")
for _ in range(300):  # As a sampler that has been at work, it knows how quick the nodes are.
    sampler.contains("policy")

epoch = cluster.view()["epoch"]
threading.Timer(0.15, cluster.nodes[0].resume).start()
cluster.nodes[0].pause()
time.sleep(2 * rig.CONTROL)
stream = weights.stream(sampler, "policy")
time.sleep(2)
leased = [each["leased_bytes"] // rig.MiB for each in cluster.stats()]
if cluster.view()["epoch"] != epoch:
    rig.missed_moment("the map changed")
weights.publish(cluster.c, "policy", state(1))
cluster.nodes[1].kill()
try:
    got = dict(stream)
except leasehold.Unavailable as error:
    rig.verdict(True, f"{sum(leased)} MiB of 96 were held, and the stream raised: {error}")
whole = all(np.array_equal(got[name], value) for name, value in state(0).items())
rig.verdict(not whole, f"{sum(leased)} MiB of 96 were held, and the stream was whole: {whole}")
