"""A job has a queue of prompts, and fills the rest of its limit with a queue that has readers. The
same job on the same nodes must be able to load its save. --control has kept keys for the prompts.
"""

import contextlib

import leasehold
from tests.bugs import rig

cluster, folder, value = rig.Cluster(3, 64, **rig.LEAN), rig.folder(), bytes(100)
refusals = []
for prefix in (f"job{number}/" for number in range(8)):
    job = cluster.client(secret=cluster.c.create_job(prefix, limit=rig.MiB // 4))
    for number in range(200):
        if rig.CONTROL:
            job.put(f"{prefix}prompts/{number}", value, keep=True)
        else:
            job.queue(f"{prefix}prompts").put(value)
    rollouts = job.queue(f"{prefix}rollouts", readers=["reward", "reference", "train"])
    for number in range(1000):
        with contextlib.suppress(leasehold.Full):
            rollouts.put(value, item=f"{number}", part="tokens")
    job.save(prefix, f"{folder}/{prefix}")
    try:
        job.load(f"{folder}/{prefix}", replace=True)
    except leasehold.Full as error:
        refusals.append(str(error))
    cluster.c.remove_job(prefix)
rig.verdict(refusals, f"{len(refusals)} of 8 loads are refused: {refusals[:1]}")
