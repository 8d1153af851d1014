"""Kept values fill a job on two copies, and then its limit is lowered. Looks for small overwrites
that are `Full`, and for puts that take the job over 64 KiB past its limit. --control overwrites
nothing.
"""

from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

cluster = rig.Cluster(2, 64, suspect_after="1m", **rig.FEW_THREADS)
c = cluster.client(secret=cluster.c.create_job("job/", limit=MiB))
keys = [f"job/{n}" for n in range(300)]
if not rig.fill(c, keys, bytes(4 * KiB), batch=1, keep=True):
    rig.setup_failed("the job is not full")


def overwrite():
    return rig.fill(c, [] if rig.CONTROL else keys[:100], b"x" * 4 * KiB, batch=1, keep=True)


refused = overwrite()
grown = 100 - rig.fill(c, keys[:100], bytes(5 * KiB), batch=1, keep=True)
new = 100 - rig.fill(c, [f"job/new/{n}" for n in range(100)], b"", batch=1, keep=True)
rig.fill(c, [f"job/w/.verdict/{n}" for n in range(5000)], b"", keep=True)
excess = c.jobs()["job/"]["used_bytes"] - MiB
cluster.c.create_job("job/", limit=MiB // 2)
refused += overwrite()
rig.verdict(
    refused or grown or new or excess > 64 * KiB,
    f"{refused} of 200 overwrites were refused; the full job took {grown} larger values and "
    f"{new} new keys, and verdicts took it {excess} bytes over its limit",
)
