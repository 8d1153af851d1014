"""Jobs go idle together. As the first is removed, each gets a put with the cluster's secret. One
that is acknowledged should start its job's time again, but the job goes at once, with that kept
key. In the control the puts come two seconds sooner.
"""

import time

import leasehold as lh
from tests.bugs import rig

IDLE_TTL = 12

c = rig.Cluster(3, 64, **rig.LEAN).c
prefixes = [f"job{n}/" for n in range(40)]
for prefix in prefixes:
    c.create_job(prefix, limit=rig.MiB, idle_ttl=IDLE_TTL)
for _ in range(10):  # The nodes have just started, which gives a grace.
    time.sleep(1)
    c.put_many({f"{prefix}first": b"value" for prefix in prefixes})

time.sleep(IDLE_TTL - 1.5)
while not rig.CONTROL and sum(not job["removing"] for job in c.jobs().values()) == len(prefixes):
    pass
late = {f"{prefix}late": b"value" for prefix in prefixes}
results = c.put_many(late, keep=True, return_exceptions=True)
stored = {
    key: late[key]
    for key, result in zip(late, results, strict=False)
    if not isinstance(result, lh.Error)
}
time.sleep(IDLE_TTL / 2)
read = rig.tally(c, stored)
rig.verdict(read["missing"], f"half an idle_ttl later, the acknowledged puts read {dict(read)}")
