"""A publish waits 8 s for a slow sampler to let go of an older set, and then succeeds. The same
client then puts plain placed values that need under half of the cluster's room.
Looks for unread values that were evicted from its host's pair, while the other pairs have room.
--control has the sampler finish before the publish, which then does not wait.
"""

import threading
import time

import numpy as np

from leasehold import weights
from tests.bugs import rig

cluster = rig.Cluster(6, 96, **rig.FEW_THREADS)
cluster.c.create_job("model/", limit=60 * rig.MiB)
trainer, sampler = cluster.client_on(0), cluster.client_on(3)
state = {"w": np.ones(24 * rig.MiB, np.uint8)}

weights.publish(trainer, "model/policy", state)
reading = weights.stream(sampler, "model/policy")
weights.publish(trainer, "model/policy", state)
if rig.CONTROL:
    reading.close()
else:
    threading.Timer(8, reading.close).start()
began = time.monotonic()
weights.publish(trainer, "model/policy", state, wait=60)
rig.say(f"the publish took {time.monotonic() - began:.1f} s")
time.sleep(5)  # Longer than any chain is said to be avoided.

keys = []
for _ in range(480):
    keys.append(trainer.put_under("prompts/", bytes(256 * rig.KiB)))
    time.sleep(0.005)
lost = sampler.contains_many(keys).count(False)
free = [each["free_bytes"] // rig.MiB for each in cluster.stats()]
rig.verdict(lost > 4, f"{lost} of {len(keys)} unread values were evicted; MiB free: {free}")
