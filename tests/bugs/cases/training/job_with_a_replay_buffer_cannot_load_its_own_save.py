"""A job has weights, and a replay buffer of plain objects that its limit bounds by eviction. It is
saved and stopped. Looks for a refusal of that save by the same cluster, under the same limit, with
`replace` or into the emptied prefix. --control stops the buffer before it reaches the limit.
"""

import random

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

cluster, folder = rig.Cluster(4, 256, suspect_after="1m", **rig.FEW_THREADS), rig.folder()
c = cluster.client(secret=cluster.c.create_job("job/", limit=32 * rig.MiB))
weights.publish(c, "job/policy", {"w": np.ones(1 << 18)}, step=7)
for n in range(800 if rig.CONTROL else 5000):
    c.put(f"job/replay/{n}", bytes(27000))
    c.get_many([f"job/replay/{random.randint(max(n - 1500, 0), n)}" for _ in range(4)])
saved, refusals = c.save("job/", folder), []
for replace in True, False:
    if not replace:
        c.remove_prefix("job/")
    try:
        c.load(folder, replace=replace)
    except leasehold.Full as error:
        refusals.append(str(error))
resumed = weights.fetch(c, "job/policy") is not None
rig.verdict(
    bool(refusals) or not resumed,
    f"{len(refusals)} of 2 loads of {saved['bytes'] / rig.MiB:.1f} "
    f"MiB were refused {refusals[-1:]}",
)
