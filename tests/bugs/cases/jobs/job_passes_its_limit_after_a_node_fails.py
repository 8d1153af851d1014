"""A job keeps putting while one of three nodes is down, and after it is back. Looks for a job that
ends up with more than its limit. --control stops no node.
"""

# marks: open

from tests.bugs import rig
from tests.bugs.rig import KiB, MiB

LIMIT, VALUE = 12 * MiB, bytes(16 * KiB)
cluster = rig.Cluster(3, 64, **rig.FEW_THREADS)
c = cluster.client(secret=cluster.c.create_job("job/", limit=LIMIT))


def fill(name):
    if not rig.fill(c, [f"job/{name}/{n}" for n in range(1500)], VALUE, keep=True):
        rig.setup_failed("the job is not full")


fill("before")
if not rig.CONTROL:
    cluster.nodes[2].kill()
fill("during")
if not rig.CONTROL:
    cluster.nodes[2].start()
fill("after")
held = sum(each.size for each in c.scan("job/"))
rig.verdict(held > LIMIT, f"the job holds {held / LIMIT:.0%} of its limit")
