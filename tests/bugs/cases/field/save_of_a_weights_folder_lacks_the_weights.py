"""The weights `policy` are saved by the prefix `policy/`, which has all of their bytes. Looks for a
save and loads that succeed, though another node then has no weights, or a sampler misses a
rollback. --control saves the prefix `policy`.
"""

# marks: open

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

c, other = (rig.Node(64, **rig.LEAN).client() for _ in range(2))
folders = {step: rig.folder() for step in (1, 2)}
for step, folder in folders.items():
    weights.publish(c, "policy", {"w": np.full(100_000, step)}, step=step)
    try:
        c.save("policy" if rig.CONTROL else "policy/", folder)
    except leasehold.InvalidArgument as error:
        rig.verdict(rig.CONTROL, str(error))
other.load(folders[2])
is_lost = weights.fetch(other, "policy") is None
weights.publish(c, "policy", {"w": np.full(100_000, 3)}, step=3)
c.load(folders[2], replace=True)
held = weights.fetch(c, "policy")
c.load(folders[1], replace=True)
held = weights.fetch(c, "policy", newer_than=held.version) or held
rig.verdict(
    is_lost or held.step != 1,
    f"another node has no weights: {is_lost}; rolled back to step 1, a sampler has {held.step}",
)
