"""Thirty small jobs are saved, and other kept keys fill the table. Each job is rolled back to its
own, unchanged save. Looks for one that is erased, or refused. --control leaves room in the table.
"""

from collections import Counter

import leasehold
from tests.bugs import rig

c = rig.Node(64, max_objects=30_000).client(timeout=1)
jobs = {f"job{n}/": rig.folder() for n in range(30)}
values = {job: rig.keep_all(c, [f"{job}{n}" for n in range(20)], 100) for job in jobs}
outcomes, example = Counter(), ""
for job, folder in jobs.items():
    c.save(job, folder)
rig.fill(c, [f"other/{n}" for n in range(15_000 if rig.CONTROL else 80_000)], b"x", keep=True)
for job, folder in jobs.items():
    try:
        c.load(folder, replace=True)
        outcomes["loaded"] += 1
    except leasehold.Full as error:
        after = rig.tally(c, values[job])
        outcomes["erased" if after["missing"] else "refused"] += 1
        if after["missing"]:
            example = f"{dict(after)} after {error!r}"
            rig.keep_all(c, [*values[job]], 100)  # They do fit.
rig.verdict(outcomes["loaded"] < len(jobs), f"{dict(outcomes)} {example}")
