"""A queue's limit has room for 7 items, and its job for far more. It is Full at 4, so a trainer
that needs 6 never has a batch. --control: no job.
"""

import contextlib

import leasehold as lh
from tests.bugs import rig

cluster = rig.Cluster(4, 128, **rig.FEW_THREADS)
if not rig.CONTROL:
    cluster.c.create_job("job/", limit=128 * rig.MiB)
queue = cluster.c.queue("job/rollouts", limit=16 * rig.MiB)
with contextlib.suppress(lh.Full):
    while True:
        queue.put(bytes(2200 * rig.KiB), wait=1)
got = len(queue.take(6, at_least=6, wait=2).values)
rig.verdict(got < 6, f"the trainer got {got} of 6 from a full queue whose limit is 7 items")
