"""The node that removes a job's objects is paused, and another finishes. The job is created again
and filled, and the node resumes. Looks for a save that is refused, though nothing was removed.
--control pauses a node that is not removing.
"""

import subprocess

import leasehold
from tests.bugs import rig

cluster = rig.Cluster(4, 128, **rig.LEAN)
c = cluster.client(timeout=30)
c.create_job("job/", limit=100 * rig.MiB)
rig.keep_all(c, [f"job/{n}" for n in range(150_000)], 64)
node = cluster.nodes[cluster.members()[-1 if rig.CONTROL else 0]]
others = ",".join(each.address for each in cluster.nodes if each is not node)
remover = rig.spawn(
    rig.BINARY, "job", "rm", "job/", "--address", others, "--timeout=1m", stderr=subprocess.DEVNULL
)
while all(c.contains(f"job/{n}") for n in range(30)):
    pass
node.pause()
if "has removed the job" in node.logged():
    rig.missed_moment("the removal had ended")
if remover.wait(90):
    rig.setup_failed("the job was not removed")
c.create_job("job/", limit=100 * rig.MiB)
rig.keep_all(c, [f"job/{n}" for n in range(1000)], 64)
node.resume()
ends = ("cannot remove a job yet", "has removed the job")
rig.until(lambda: rig.CONTROL or any(each in node.logged() for each in ends), 30)
cluster.settle()
try:
    saved = c.save("job/", rig.folder())
except leasehold.InvalidArgument as error:
    saved = error
rig.verdict(not isinstance(saved, dict), f"save gave {saved!r}")
