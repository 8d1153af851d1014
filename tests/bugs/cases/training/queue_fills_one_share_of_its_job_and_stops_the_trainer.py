"""A job of 72 MiB on six nodes has only tiny weights, and a queue with a limit of 30 MiB, whose
rollouts have up to 50 KB. Samplers run ahead. As in the tutorial, the trainer publishes before it
takes. Looks for a publish that is `Full`. --control gives the queue 16 MiB.
"""

# marks: open

import contextlib
import random

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

LIMIT, STEPS = 72 * rig.MiB, 10
cluster = rig.Cluster(6, 128, suspect_after="1m", **rig.FEW_THREADS)
c = cluster.client(secret=cluster.c.create_job("job/", limit=LIMIT))
queue, refused = c.queue("job/rollouts", limit=(16 if rig.CONTROL else 30) * rig.MiB), 0
for _ in range(3000):
    with contextlib.suppress(leasehold.Full):
        queue.put(bytes(random.randrange(50, 50000)))
for step in range(STEPS):
    try:
        weights.publish(c, "job/policy", {"w": np.zeros(8)}, step=step, wait=1)
    except leasehold.Error as error:
        rig.say(error)
        refused += 1
used = cluster.c.jobs()["job/"]["used_bytes"] / LIMIT
rig.verdict(refused > 0, f"{refused} of {STEPS} publishes failed, at {used:.0%} of the job's limit")
