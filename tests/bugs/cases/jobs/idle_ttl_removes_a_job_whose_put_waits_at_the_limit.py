"""A sampler with the cluster's secret waits in `put` at its queue's limit. Looks for idle_ttl
removing the job meanwhile, with its items and kept keys. --control waits for as long, in calls of 2
s.
"""

import contextlib
import time

import leasehold
from tests.bugs import rig

c = rig.Node(64, lease_ttl="3s").client()
c.create_job("job/", limit=8 * rig.MiB, idle_ttl=2)
c.put("job/kept", b"x", keep=True)
q = c.queue("job/q", limit=rig.MiB)
q.put(bytes(600_000))
began = time.monotonic()
for wait in [2] * 10 if rig.CONTROL else [20]:
    with contextlib.suppress(leasehold.Error):
        q.put(bytes(600_000), wait=wait)
kept = c.get("job/kept")
rig.verdict(
    kept is None, f"after {time.monotonic() - began:.0f} s: jobs {[*c.jobs()]}, job/kept is {kept}"
)
