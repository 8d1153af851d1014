"""A rolling restart goes as the runbook says, beside a sampler at work. Once the first node is
ready and the cluster whole, the sampler opens a stream. The trainer publishes, and the next node
stops. Looks for a stream that fails, though only one of its two copies has gone since it was
opened. --control opens the stream five seconds later.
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


sampler = cluster.client(transport="tcp")
weights.publish(cluster.c, "policy", state(0))
weights.fetch(sampler, "policy")


def work():
    while True:
        sampler.contains_many([f"prompt/{number}" for number in range(50)])


threading.Thread(target=work, daemon=True).start()
cluster.nodes[0].stop()
cluster.nodes[0].start()
cluster.until(lambda view: not view["copies_missing"])
time.sleep(5 * rig.CONTROL)

stream = weights.stream(sampler, "policy")
weights.publish(cluster.c, "policy", state(1))
held = sum(each["leased_bytes"] for each in cluster.stats()) // rig.MiB
cluster.nodes[1].stop()
try:
    got = dict(stream)
except leasehold.Unavailable as error:
    rig.verdict(True, f"{held} MiB of 96 were held, and the stream raised: {error}")
whole = all(np.array_equal(got[name], value) for name, value in state(0).items())
rig.verdict(not whole, f"{held} MiB of 96 were held, and the stream was whole: {whole}")
