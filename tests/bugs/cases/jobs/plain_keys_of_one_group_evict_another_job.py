"""Nothing is kept or leased, and the limits fit. One job puts tiny plain objects in one group, and
another job's objects are evicted though the first job's could go. The control names no group.
"""

# marks: open

from tests.bugs import rig

node = rig.Node(64, **rig.LEAN)
operator = node.client()
flooder = node.client(secret=operator.create_job("a/", limit=4 * rig.MiB))
other = node.client(secret=operator.create_job("b/", limit=48 * rig.MiB))
stored = dict.fromkeys((f"b/{n}" for n in range(650_000)), b"12345678")
if rig.fill(other, stored, b"12345678") or node.stats()["evictions"]:
    rig.setup_failed("the job did not fit")

group = "log" if rig.CONTROL else "{log}"
rig.fill(flooder, (f"a/{group}/{n}" for n in range(50_000)), b"0.5", batch=1000)
read = rig.tally(other, stored)
rig.verdict(read["right"] != len(stored), f"the other job's keys read {dict(read)}")
