"""A job on three nodes has a queue, and fills the rest of its limit with kept keys. Its save is
then refused as Full by the same job on the same nodes, even once it is empty. --control has no
queue.
"""

import leasehold
from tests.bugs import rig

cluster, folder, value = rig.Cluster(3, 64, **rig.LEAN), rig.folder(), bytes(8000)
refusals = []
for prefix in "a/", "b/", "c/", "d/":  # The load deals the items out at random.
    job = cluster.client(secret=cluster.c.create_job(prefix, limit=20 * rig.MiB))
    for _ in range(0 if rig.CONTROL else 400):
        job.queue(f"{prefix}rollouts").put(value)
    rig.fill(job, (f"{prefix}replay/{i}" for i in range(4000)), value, batch=100, keep=True)
    job.save(prefix, f"{folder}/{prefix}")
    job.remove_prefix(prefix)
    try:
        job.load(f"{folder}/{prefix}")
    except leasehold.Full as error:
        refusals.append(str(error))
    cluster.c.remove_job(prefix)
rig.verdict(refusals, f"{len(refusals)} of 4 loads are refused: {refusals[:1]}")
